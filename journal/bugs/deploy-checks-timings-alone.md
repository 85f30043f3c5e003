# `picket deploy` checked each timing against the other's default

- **Found by:** A tester (a model), on the real programs. Promises O16 and C14.
- **How it showed:** `heartbeat_interval_ms = 400` with `peer_timeout_ms = 600` was accepted, and the nodes did not start. The
  valid pair 500 and 2000 was refused.
- **Cause:** The inventory's settings were validated one at a time.
- **Fix:** Each value is checked with its line, and then all of them together.
- **Tests:** `test_timings_are_checked_against_each_other` and `test_bad_inventories_are_refused` in tests/cluster/test_deploy.py.
- **Cost:** None.
- **Elsewhere:** A tester (a model) found that `picket local up --set` stored a timing that contradicts a stored one. It now checks the
  merged settings too: `test_setting_is_checked_against_the_stored_ones` in tests/cluster/test_local.py. It also accepts a timing that is valid only
  beside a stored one.
