# The status showed a finished conversion before the groups had reported

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A new monitor leader showed `0 B coded` and `0 B to convert back`, the manual's sign that the holders are no longer needed.
- **Cause:** Those sums cover only the groups that have reported to this leader.
- **Fix:** While a group has not, the status says so in place of the zeros, and its page shows "unknown".
- **Test:** `test_status_shows_no_finished_conversion_before_the_groups_report` in tests/cluster/test_all_clear_signals.py.
