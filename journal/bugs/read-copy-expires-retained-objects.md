# `read-copy --retained` listed nothing while the node retained objects (leads-10)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** With `store_erase_time_ms` of a year, the command listed none of the objects that had been retained
  for 8 days, and exited with 0.
- **Cause:** It started the store with default settings, and the store's first tick expired them.
- **Fix:** It opens the store without expiry, erasure and compaction.
- **Test:** `RetainedTableTest.NothingExpiresWithoutMaintenance` covers the store's part.
- **Cost:** None.
