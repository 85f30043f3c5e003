# A monitor that returned on its previous data directory was trusted

- **Id:** core-1
- **Found by:** A second tester (a model), on the programs of 0.3.0.
- **How it showed:** Monitor 0 moved to an empty directory, and committed entries with monitor 1 while monitor 2 was
  down. It then started on the previous directory, and elected a leader with monitor 2. A bucket and its acknowledged
  objects vanished.
- **Cause:** That directory's marker still said "verified". A marker shows that a directory has lost nothing, not that
  the monitor has run nowhere else. A replaced host that returns without a reboot has the same effect.
- **Fix:** The monitors keep the log position of each monitor's latest verification, in every message and record. A
  majority without that monitor stores it with the verification's entry, or every voter with its vote, so any later
  majority has a monitor that knows it. That one ignores the outdated monitor and tells it, and it becomes unverified.
- **Test:** `Trust.MarkerOfAReplacedDirectoryVerifiesNothing`, with three and five monitors; it also shows the loss with
  the rule weakened.
- **Cost:** About 10 bytes for each monitor in every Raft message and record; older builds ignore them. A move is
  covered only if all monitors ran 0.4.0 when it happened.
