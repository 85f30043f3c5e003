# `settings set` refused a valid combination after applying part of it

- **Id:** admin-17
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Setting `heartbeat_interval_ms=500` with `peer_timeout_ms=2000` exited with 2, and a third key of
  the same command was in force.
- **Cause:** The command sent each key by itself, in alphabetical order.
- **Fix:** One request holds all keys. The leader validates them together, and applies them in one epoch.
- **Test:** `CommandTest.AppliesAllOrNoneOfSeveralSettings`.
- **Cost:** A new request. A leader of 0.3.0 refuses it, and takes one key at a time.
