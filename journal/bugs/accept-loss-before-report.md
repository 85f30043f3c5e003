# `accept-loss` passed over the newest copy on a node that had just booted

- **Id:** None
- **Found by:** A model, with the project's own test.
- **How it showed:** `test_forced_rebuild_erases_nothing_on_nodes_that_start_later` failed in 1 of 9 runs: 4 of 60
  objects had their old body. The logs show the command 127 ms after the last node's boot.
- **Cause:** The command waited only for the reports of the nodes that the group's record names. After a forced rebuild,
  the newest copy is on a node that it does not name.
- **Fix:** It also waits until every other node that is up has listed its idle replicas since its boot.
- **Test:** `ForcedRebuildTest.AcceptsNoLossUntilALateNodeHasListedItsCopies`.
- **Cost:** None.
