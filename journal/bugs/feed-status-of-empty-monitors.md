# `feed status` reported no webhook while the monitors waited for a rebuild

- **Found by:** A model tester.
- **Cause:** Monitors without a map answer `get_status`, and the command took their empty list for a fact.
- **Fix:** It first fetches the map, which they refuse. Of the other users of `get_status`, only `split --wait` had the same fault: 0 of 0 groups were active. It now waits. That change has no test.
- **Test:** `test_feed_status_fails_while_the_monitors_wait_for_a_rebuild`.
