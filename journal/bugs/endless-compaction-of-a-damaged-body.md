# One damaged body made a compaction pass endless

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** A full node read one damaged body thousands of times a second, compacted nothing else, and refused every put.
- **Cause:** The pass took the body's row from the cache's list for that segment. The failed read updated the row, which listed it again.
  The loop was older, but needed a cached row. The repeated reads of full-node-with-unreadable-bodies.md always cached it.
- **Fix:** The cache lists no unreadable row. The pass finds that body among the frames, once.
- **Test:** `FullNodes.CompactionEndsBesideACachedRowOfADamagedBody`. Without the fix it read 105 GB in 30 simulated seconds.
