# A cluster that 0.3.0 created imported a client's policy

- **Id:** The rest of access-10.
- **Found by:** The model that fixed access-10.
- **How it showed:** If no gateway had run under 0.3.0, the first one made public what a client's object in
  `picket.gateway` said.
- **Cause:** Such a cluster has the import pending, like one that was upgraded from 0.2.0.
- **Fix:** The objects' policies and lifecycle rules are suspended, before and after their import, unless the monitors
  have evidence of 0.2.0: feature version 2, 0.3.0's event of the rise to 3, or a gateway of 0.2.0. They record it.
- **Test:** `UntrustedImportTest` and `DocumentImportTest.PolicyOfAnUpgradedClusterIsNeverSuspended`.
- **Cost:** A field in the monitors' log and one in a reply. Genuine documents are suspended too, and must be put again,
  if 0.3.0 upgraded the cluster over 4,096 events ago and no gateway has run since. CORS rules grant no right, and are
  imported as they are.
