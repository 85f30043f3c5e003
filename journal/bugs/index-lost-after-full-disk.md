# A disk that was full once lost its index (disk-1, public-1, K4)

**Found by** two testers, which are models. K4 came from RocksDB's release notes.

**Symptom.** After one flush had found the disk full, a later crash or orderly stop discarded the node's index. Three
nodes went from 40,035 objects to none.

**Causes.**

1. After `Resume()`, RocksDB 7.8's `Flush()` returns OK without waiting. The store recorded a checkpoint that was not
   durable, and released dead segments for it. A failed write of the `MANIFEST` could also delete the last valid one (K4).
2. A start discarded every index that was older than the last recorded checkpoint.

**Fix.** RocksDB no longer sees a full disk, and nothing calls `Resume()` (full-disk-stops-index.md). A flush counts
only once `OnFlushCompleted` has reported its sequence number, or the index's journal is synced. Segments are released
after that. An old index is used if the log after it has no gap. Recovery then also replays the copy segments, because
the lost checkpoints may have released the originals. With a gap, the index is still set aside: using it would free the
newer segments' bodies, which it does not know.

**Tests.** `test_index_works_while_a_program_keeps_the_disks_full` and `OldIndexTest`.
The two `OldIndexTest` cases with a complete log were seen to fail when every old index is discarded.

**Cost.** A start with an old index reads the log after it twice, and the first frame of the segments.
