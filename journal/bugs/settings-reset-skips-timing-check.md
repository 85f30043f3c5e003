# `settings reset` skipped the check of the timings

- **Id:** none
- **Found by:** A model, before the release of 0.4.0.
- **How it showed:** With a long `heartbeat_interval_ms`, a reset of `peer_timeout_ms` left a combination that `settings
  set` refuses.
- **Cause:** The leader did not know the value that a reset returns to.
- **Fix:** It checks the value of its own configuration file, or the default.
- **Test:** `tests/cluster/test_operations.py::test_settings_reset_checks_the_combination_of_timings`.
- **Cost:** None.
