# Downloads stay collapsed once the read-ahead memory is exhausted

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Disks were 50% busy with downloads of 6 MiB. 15 to 35 s after one burst of 100, 40 to 59% of the downloads got 503.
- **Cause:** A download that gets nothing of `gateway_read_ahead_bytes` keeps a window of 64 KiB. A node reads each piece from the start of
  its chunk, so downloads last longer, and the budget stays exhausted.
- **Fix:** A chunk on a hard disk that finds no read-ahead memory is still read whole, and passes through a spool file. A copy reserves it
  from `gateway_buffer_bytes`. In the case, 247 of 640 gets failed after the burst before, and none now. See [the design](../hard-disk-overload.md).
- **Test:** `DownloadCostTest.DownloadWithoutReadAheadMemoryReadsEachChunkOnce`, and
  `test_viewers_beyond_the_read_ahead_budget_read_each_chunk_once`.
