# `scrub --wait` exited with 0 beside an empty replaced disk

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Every group had two copies, and the refill had not begun. The scrub reported no mismatch.
- **Cause:** A primary reports its group as compared once the existing replicas agree.
- **Fix:** A group with a retired member, or fewer than three, counts as skipped.
- **Test:** `test_scrub_fails_beside_a_replaced_disk_that_is_empty` in tests/cluster/test_all_clear_signals.py.
