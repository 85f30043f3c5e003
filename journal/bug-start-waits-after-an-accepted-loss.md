# After an accepted loss, a start with read errors waits for an operator

- **Found by:** A tester (a model), on real processes.
- **How it showed:** (1) The node from which a group had continued crashed before its next checkpoint, with one
  unreadable log sector. It waited beside two complete peers. Before the guarded start, it repaired itself. (2) A node
  whose index does not open waits likewise, however old the loss is.
- **Cause:** `find_later_loss()` knows only the epochs in the index, so it cannot rule out that the disk holds the lost
  writes.
- **Still open:** No fix was built. The guard stays, because a start without it discarded such writes. Untried: store in
  the state file the epoch up to which the node keeps no copy. `DependentGroupTest.KnownIssue*` shows the guard's
  decision; no test shows it on processes.
