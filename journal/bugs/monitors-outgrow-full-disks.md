# Monitors on full disks accepted commands until they could not start

- **Id:** admin-14
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With full file systems, 64 keys of 30 KB were accepted with the health `ok`. At the next checkpoint
  every monitor exited.
- **Cause:** The reserve covered the last checkpoint's size. Nothing extended it as the state grew, limited the growth,
  or reported the full disk.
- **Fix:** The reserve follows the commands in the log, plus 3 MiB of growth. A monitor that cannot extend it states the
  largest state that it can checkpoint. The health warns, and the leader refuses a bucket, key or document beyond that
  size, less 2 MiB for events and replies. Failovers, revocations and deletions go on.
- **Test:** `HealthTest.MonitorsWithFullDisksRefuseGrowthAndStillRestart`.
- **Cost:** The reserve starts at 16 MiB instead of 9, and reaches at most 34 MiB beside the state. Each extension
  delays one write of that monitor.
