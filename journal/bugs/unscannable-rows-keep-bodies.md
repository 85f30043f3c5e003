# A body that a short scan and the snapshot both lacked was never erased (K44)

Found by a model that reviewed the code.

- **How it showed:** In a unit test, its bytes outlasted `store_erase_time_ms`.
- **Cause:** No scan returned its key, so its row stayed in the dropped table.
- **Fix:** Compaction removes the keys that it finds in frames from such tables.
- **Test:** `IndexCheckTest.BodyThatAShortScanAndTheSnapshotLackIsErased`.
