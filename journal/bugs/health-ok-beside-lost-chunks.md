# The health was `ok` while objects lacked chunks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After `accept-loss`, 10 of 10 objects of another group got 503, with the health `ok`.
- **Cause:** The monitors know nothing about objects, and nothing recorded whether anyone had checked.
- **Fix:** A check that finds no object records the epoch at which it began, from feature version 6 on. The health is `warning` while the map has a
  later loss. So each `accept-loss`, rebuild, and `node lost` that groups waited for needs one `check-chunks` or `scrub --wait`. So does the upgrade
  of a cluster with an earlier loss.
- **Test:** `test_health_reports_a_loss_until_a_check_finds_no_unreadable_object` in tests/cluster/test_all_clear_signals.py.
