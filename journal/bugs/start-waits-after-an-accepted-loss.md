# After an accepted loss, a start with read errors waited for an operator

- **Found by:** A tester (a model), on real processes, before the release of 0.4.0.
- **How it showed:** (1) The node from which a group had continued crashed before its next checkpoint, with one
  unreadable log sector. It waited beside two complete peers. Before the guarded start, it repaired itself. (2) A node
  whose index did not open waited likewise, however old the loss was.
- **Cause:** `find_later_loss()` knew only the epochs in the index, so it could not rule out that the disk holds the lost
  writes.
- **Fix:** With each map in which it has no kept copy, a node notes the epoch in its state file. Losses up to that epoch no
  longer prevent a skip: the node refuses entries of older intervals from then on, so it cannot acquire lost writes.
  A node that crashes within the half second before that write still waits, which is the safe side.
  Nothing is noted during the installation of a snapshot, which a tester saw in the code as a gap. No test covers that condition.
- **Tests:** `test_survivor_of_a_loss_repairs_itself` timed out in both forms without the fix.
  `test_node_that_has_run_with_a_kept_copy_skips_no_block` shows that the guard still holds.
- **Cost:** One more field in `store-state`, which older releases ignore.
