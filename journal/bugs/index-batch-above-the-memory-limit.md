# One large index batch stopped a node that had space

- **Found by:** A model that read the code. No real run has produced such a batch.
- **Cause:** A write failed if more than 512 MiB were unflushed. That limit is for a full file system, but it was checked before the wait for a flush.
- **Fix:** The write waits for the flush, and fails only if that waits for space.
- **Test:** `RocksDbStoreTest.BatchAboveTheMemoryLimitIsFlushed`, with a limit of 1 MiB.
- **Cost:** None.
