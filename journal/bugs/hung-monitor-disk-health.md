# The health was `ok` while a monitor's disk hung

- **Id:** admin-8
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** A follower's syncs hung and the health stayed `ok`. After the next monitor was stopped, no command
  could commit.
- **Cause:** Any message counted as a sign of health, and a follower answers without its disk.
- **Fix:** Every Raft message says whether a write of its sender has exceeded `raft_disk_timeout_ms`, and the status
  names that monitor. An idle monitor writes a record every 5 s, so a hang shows without a command.
- **Test:** `HealthTest.ReportsTheHungDiskOfAnIdleMonitor`.
- **Cost:** One synced block every 5 s on an idle monitor.
