# Open: slow video viewers saturate hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** 96 viewers read uncached videos at 2 Mbit/s. Three disks read 9,161 MiB to deliver 617 MiB, and 22 of 39 reads of new
  photos got 503.
- **Cause:** `ReadWindow` shrinks to 250 ms of the viewer's rate. Each piece costs a seek and the chunk's prefix, and a node caches a chunk
  only after three full passes.
- **Possible fix, not tried:** Cache a chunk of a `body_dir` at its second sequential range.
- **Expected failure:** `DownloadCostTest.KnownIssueSlowViewerReadsEachChunkAboutOnce` shows the cause: the disks read 33 times the object's
  bytes, and 2.2 times for a fast client.
