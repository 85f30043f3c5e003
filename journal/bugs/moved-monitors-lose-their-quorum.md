# Added monitors lost their quorum when they moved to new addresses

- **Found by:** A tester (a model), on real processes.
- **How it showed:** The health stayed `ok` while two monitors moved. After the third there was no quorum, so no command
  could correct the addresses.
- **Cause:** An address in the log overrode the `monitors` setting, and the health compared the two only for a learner.
- **Fix:** A silent monitor is tried at both addresses, for 3 s each. The health names the correcting command for voters
  too.
- **Test:** `CommandTest.AddedMonitorsThatHaveAllMovedElectALeaderAndNameTheCorrection` failed before. Of the tester's
  two cases, the one that moves all at once expects the health `ok`, and now gets a quorum with that warning.
- **Cost:** None.
