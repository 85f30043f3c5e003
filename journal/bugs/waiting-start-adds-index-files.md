# A start that waited for an unreadable block added a file at each retry

- **Found by:** A model. It was reproduced on real processes.
- **How it showed:** After 20 s of waiting, `index/` had 9 more files, and a new MANIFEST. The manual says that such a start changes nothing.
- **Cause:** Each attempt opened RocksDB for writing before it read the log. That creates a write-ahead log, and the earlier ones stayed.
- **Fix:** The index stays read-only until the log and the uncommitted bodies have been read. A start that fails after that, on
  an unreadable block of one of the index's tables, still opens it for writing at each attempt.
- **Test:** `test_waiting_start_does_not_write_to_the_index` failed before.
- **Cost:** None is known.
