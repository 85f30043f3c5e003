# Compaction of photos took the last spare on a disk that stayed full

- **Found by:** A tester (a model), on ext4, before the release of 0.4.0.
- **How it showed:** Another program took all free space every 5 ms, and half of the photos were deleted. Within 5,000 more deletes all
  stopped, and after a restart no node booted. That happened in four of five runs.
- **Cause:** A removed file counted as free space until the next query. Compaction then kept no reserve for deletes, and copied photos
  into the last spare, which could therefore never be reused.
- **Fix:** The reserve holds until a query has seen free space, and the space of files removed since then does not count towards it. The
  first half alone did not pass the tests.
- **Tests:** `PermanentlyFullDiskTest.*`. The first two failed before.
- **Cost:** After a full disk gets space, compaction of large bodies can wait half a second longer.
- **Still open:** A second tester (a model) still saw one node stay down after the restart, in 4 of 18 runs. Probably a body that does not fit in the
  head skips its remainder, which the estimate omits, and so enters the last spare. Three of ten combinations of body and segment size fail in the
  unit test, and `KnownIssueCompactionLeavesASpareIfBodiesDoNotFillASegment` is one. Untried, for lack of time: enforce the reserve where a copy is written.
