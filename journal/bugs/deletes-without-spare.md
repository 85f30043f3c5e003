# Deletes hung once compaction had taken the last spare segment (disk-8, K27)

**Found by** a tester (disk-8) and an earlier developer (K27), both models.

**Symptom.** After `store_capacity_bytes` was lowered below a node's use, or on a full disk with partly dead segments, deletes
timed out after a few thousand.

**Cause.** Compaction moved large bodies into the log's spares, and the extent files that it freed became no new spares. The
log also needed two segments without live bodies to recycle one.

**Fix.** A store that is over its limits still creates one spare. On a full file system, compaction moves no extent into the
last one, and a full head without live bodies is recycled as the next head.

**Tests.** `FullDiskTest.DeletesContinueAfterTheCapacityIsLowered` and `FullDiskTest.DeletesContinueOnAFragmentedFileSystem`.

**Cost.** With one segment left, deletes pause for a tick and a checkpoint whenever it fills.
