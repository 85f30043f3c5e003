# Puts did not resume after deletes if the index had filled the disk

- **Found by:** A tester (a model).
- **How it showed:** About 4,500 empty objects with 7,000 bytes of metadata filled three disks of 256 MiB, and all were deleted. With the
  file systems 35% full, every put still got 507 after 60 s.
- **Cause:** The removed rows stayed in RocksDB's tables, and the store reserves three times their size. Nothing flushed the
  removals, and RocksDB compacted early only after 10,000 that also outnumbered the remaining keys.
- **Fix:** While a store has no room for the largest body, it writes a checkpoint every 5 s if the index has changed. RocksDB then compacts
  once level 0 has one removal for 16 remaining keys. That needs half of the index's reserve to be free, so it does not apply to a disk that
  another program has filled.
- **Test:** `test_puts_resume_after_deletes_on_a_disk_that_the_index_filled` failed before.
- **Cost:** More flushes and compactions of the index on a full node. They were not measured.
