# `ok-to-stop` ignored the monitors

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With one of three monitors down, it exited with 0 for the rack of another.
- **Cause:** It looked only at groups.
- **Fix:** A monitor is taken to stop with the last running node of its host. The command refuses if the others then have no quorum. It does not
  refuse if they would have none even while all are intact, as with a single monitor: no waiting would help, and upgrades would never proceed.
  Monitors have no rack, so one on a host without a node is not covered.
- **Test:** `test_ok_to_stop_keeps_the_quorum_of_the_monitors` in tests/cluster/test_all_clear_signals.py.
