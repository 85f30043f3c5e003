# `node remove` forgot a kept copy

- **Id:** leads-9
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Removing a drained node with a kept copy exited with 0, and the health became `ok`.
- **Cause:** The removal did not look at kept copies. They were also known only to the leader, so a change of leader
  while the node was stopped for `read-copy` ended the report too.
- **Fix:** The monitors replicate each node's kept copies, and refuse the removal until `discard-copies`.
- **Test:** `KeptCopyTest.IsReportedAndBlocksTheRemovalOfItsNodeUntilItIsDiscarded`.
- **Cost:** A new field in the monitors' state, which older monitors ignore.
