# `replication status --wait` never ended while the application wrote

- **Found by:** A model tester, who followed the return with 220 puts a second.
- **Cause:** It needed an instant without a pending event.
- **Fix:** Once the replication is complete, it waits for the events that are pending then, page by page. A last status shows whether any was dropped meanwhile.
- **Test:** `test_wait_ends_although_an_event_is_always_pending`.
