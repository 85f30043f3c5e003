# The old disk of a formerly single monitor elected itself

- **Id:** admin-4, leads-1
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** A cluster grew from one monitor to three. Monitor 0 started first, on an image from before that,
  and led alone. Buckets and acknowledged objects vanished, and the monitors kept two histories.
- **Cause:** The old log's electorate was monitor 0 alone, so its own unverified vote was unanimous.
- **Fix:** If the log has one member, the electorate also has the monitors of the configuration file. An empty one
  grants its vote, one with a newer log refuses, and `picket monitor lost` omits absent ones. With two or more members a
  unanimous election already includes an intact disk, so a stale file after `monitor remove` causes no wait there.
- **Test:** `Trust.OldDiskOfFormerSingleMonitorWaitsForListedMonitors`, which also shows the loss with the rule
  weakened, and `Trust.RebootedSingleMonitorLeadsOnceListedMonitorsVoteOrAreDeclaredLost`.
- **Cost:** After a reboot, a single monitor whose file lists others waits for them, or for `picket monitor lost`. If
  the configuration file is restored together with the disk, nothing on the host shows that other monitors exist.
