# Nothing was reclaimed after all monitors had been replaced (upgrade-7)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** After each monitor had moved to a new address, a deleted object's chunks stayed, with health `ok`.
- **Cause:** A node starts its reclaimer on demand, and gave it the addresses from the node's own start.
- **Fix:** It gives it the addresses that the node uses now.
- **Test:** `test_reclaimer_starts_after_every_monitor_was_replaced` in tests/cluster/test_monitors.py.
- **Cost:** None.
