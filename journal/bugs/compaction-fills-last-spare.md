# Compaction took the last spare on a disk that stayed full (K56)

- **Found by:** Two testers (models), on ext4, before the release of 0.4.0. The simulator's full-disk phase found causes 3 and 4.
- **How it showed:** Another program took all free space every 5 ms, and half of the photos were deleted. Within 5,000 more deletes all
  stopped, and after a restart no node booted. That happened in four of five runs, and in 4 of 18 after the first fix.
- **Causes:** A file with one live body is never recycled, so the log ends once its last file has one.
  1. A removed file counted as free space until the next query, so compaction kept no reserve.
  2. The estimate of a pass omitted the end of a segment that a body does not fit into.
  3. A log segment's pass could use the last spare, because its victim replaces that. Padding, deletes or a restart could leave it unfinished.
  4. The same stale free space let erasure remove spares and retire the head, also before a start's first query.
  5. The log kept its boot reserve only while the index's journal was short.
- **Fix:** The log checks each copy as it writes it. One that would enter the last file without live bodies is dropped, and its pass ends.
  Every decision that gives up a file waits for a query that has seen free space.
- **Attempts:** A corrected estimate, checked when a copy leaves the head, passed 224 combinations of sizes, but failed 4 of 800 seeds (cause 3).
  The rule alone stopped compaction behind a dead, nearly full head, and `FileSystemThatAnotherProgramFilledStillAllowsDeletes` failed. Such a head is now recycled early.
- **Tests:** `PermanentlyFullDiskTest.CompactionLeavesASpareIfBodiesDoNotFillASegment` was an expected failure. `BodyAndSegmentSizeTest` has more sizes, and
  `ScatteredDeletesOfSmallBodiesFreeSpace` checks that compaction still works. Causes 3 and 4 have only the seeds.
- **Cost:** With one reusable file left, nothing is compacted until a whole segment dies or space is freed. Deletes can wait for a running pass.
