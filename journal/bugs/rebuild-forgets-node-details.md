# A rebuild forgot each node's host, and why it was out

- **Id:** admin-13
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** After a rebuild without a backup, a drain put two copies of 10 of 24 groups on one host. A node
  that had been marked out for being down stayed out. A weight of 0 returned to 1 at the next restart.
- **Cause:** The host, the configured weight and the reason for being out came only from the backup.
- **Fix:** Nodes report the first two, and the map says whether a node is out only until it is up.
- **Test:** `RebuildTest.KeepsHostsAndWeightsWithoutABackup`,
  `RebuildTest.AReturningNodeIsMarkedInUnlessAnOperatorMarkedItOut`.
- **Cost:** New fields in reports and maps, which older servers ignore. Nodes of 0.3.0 supply none of them.
