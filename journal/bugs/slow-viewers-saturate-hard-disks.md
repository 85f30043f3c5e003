# Slow video viewers saturate hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** 96 viewers read uncached videos at 2 Mbit/s. Three disks read 9,161 MiB to deliver 617 MiB, and 22 of 39 reads of new
  photos got 503.
- **Cause:** `ReadWindow` shrinks to 250 ms of the viewer's rate. Each piece costs a seek and the chunk's prefix, and a node caches a chunk
  only after three full passes.
- **Fix:** A chunk on a hard disk is read whole. The gateway holds it in `gateway_read_ahead_bytes`, or else in a spool file, which costs
  4 MiB there for each slow viewer. For other readers, a node caches a chunk at its second sequential range. The case went from 551 to 36 ms
  of disk time for 4.4 MB. See [the design](../hard-disk-overload.md).
- **Test:** `DownloadCostTest.ViewerReadsEachChunkOnce` and `NodeCachesAChunkAtItsSecondSequentialRange`.
