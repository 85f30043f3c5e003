# Read errors dropped intact bodies, or went unrepaired (disk-2, disk-4, public-4)

**Found by** two testers, which are models.

**Symptom.** Two seconds of EIO on a group's disks lost bodies for good. A file whose every read failed was never repaired,
and its replica counted as complete. A scrub passed bodies that were damaged behind the page cache, or whose file was removed.

**Cause.** The store guessed from a second, buffered read whether a failure would last, and then either forgot the body's
location or did nothing. Cached descriptors kept removed files readable.

**Fix.** The guess is gone. A read that fails twice, the second time without the page cache, marks the row as unreadable. The
body then counts as missing, so it is fetched again, but it keeps its location until the copy is durable. Every later read
and scrub tries it, and a success clears the mark. Compaction postpones such a segment. A direct read fails if its path no
longer leads to the open file.

The same search found that an index batch which was queued behind a failed one was still written. It now fails too.

**Tests.** `StoreTest.UnreadableBodySurvivesCompactionAndRestarts`, `StoreTest.VerificationReportsEveryBodyOfAnUnreadableFile`
and `test_scrub_restores_the_bodies_of_a_removed_file`.
Both `StoreTest` cases were seen to fail when a failed read drops the body's location.
`IndexErrorTest.BatchBehindAFailedBatchIsNotWritten` was seen to fail when the queued batch is written.

**Cost.** One `statx` for each direct read. A transient error causes a needless fetch.
