# A rebuild put deleted rules, policies and revoked keys back in force

- **Id:** access-2, K39
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** After `monitor rebuild --backup`, a deleted lifecycle rule deleted 20 of 20 objects, and a deleted
  policy published an object. A key that was revoked after the backup always worked again.
- **Cause:** The newest map of any running node counted as proof that the backup was current, also if that node had been
  partitioned and the others had restarted. Keys were never suspended.
- **Fix:** The backup is current only if every node that is up in that map still runs with it, these are a majority of
  all nodes, and no node has restarted. Otherwise keys are suspended with the documents. The monitors withhold them from
  gateways of every release until `picket access-key confirm`. The proof relies on a revocation or a change of a
  document succeeding only once half of the nodes hold its map.
- **Test:** `SuspensionTest` in tests/unit/monitor/rebuild_test.cc.
- **Cost:** After a rebuild without that proof, signed S3 requests get 503 until the operator confirms the keys.
  Monitors of 0.3.0 ignore the new field, so all rebuilt monitors must run 0.4.0.
