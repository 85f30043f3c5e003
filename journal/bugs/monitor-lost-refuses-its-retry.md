# `monitor lost` failed although it had worked

- **Id:** operator-5
- **Found by:** A tester (a model), on the programs before the release of 0.4.0.
- **How it showed:** The last monitor rebooted with two removed ones in its file. The advised `picket monitor lost 1 2`
  led to an election, but printed "monitor 1 does not exist" and exited with 3.
- **Cause:** The client repeats the command until a leader answers. The listed monitors are in the electorate only until
  the election, so the leader refused the retry.
- **Fix:** The command accepts every id that the configuration file lists.
- **Test:** `Trust.RebootedSingleMonitorLeadsOnceListedMonitorsVoteOrAreDeclaredLost`.
- **Cost:** None.
