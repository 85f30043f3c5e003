# Open: downloads stay collapsed once the read-ahead memory is exhausted

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Disks were 50% busy with downloads of 6 MiB. 15 to 35 s after one burst of 100, 40 to 59% of the downloads got 503.
- **Cause:** A download that gets nothing of `gateway_read_ahead_bytes` keeps a window of 64 KiB. A node reads each piece from the start of
  its chunk, so downloads last longer, and the budget stays exhausted.
- **Possible fix, not tried:** Wait for memory or spool the chunk, as for an unchunked object.
- **Expected failure:** `DownloadCostTest.KnownIssueDownloadWithoutReadAheadMemoryReadsEachChunkAboutOnce` shows the cause: the disks read
  33 times the object's bytes, and 2.2 times with memory.
