# With over 1,000 pending keys, a sync's protection ended early

- **Found by:** A model, by reading, while it reused this wait for `status --wait`. The simulator reproduced it.
- **How it showed:** A sync after a loss kept 1,050 copies. The operator resolved the first 1,000. The sync ended, and others were deleted.
- **Cause:** The wait covers the events of a page's first read, but continued at the cursor of its last read. Trims had moved later events into that read,
  so nothing waited for them. `replication remove` skipped open uploads in the same way.
- **Fix:** It continues at the least cursor of all reads. That also covers an event that newer ones have pushed out of the page.
- **Failed attempt:** Ordinary events do not show it, because a sync enqueues its keys only while the backlog is short. It takes keys that stay pending.
- **Test:** The rule `page_wait_skips_events`.
