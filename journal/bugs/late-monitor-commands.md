# A timed-out bucket call took effect after a later one

- **Id:** record-2, and its lead about other commands
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** After a partition healed, a DeleteBucket that had got 500 removed a bucket whose later CreateBucket
  had got 200, and a timed-out creation brought back a deleted bucket. In the unit tests, a late import also restored a
  revoked key, and a late `node out` undid `node in`.
- **Cause:** A monitor command had neither a deadline nor a fence. CreateBucket of an existing bucket was only a read,
  which left a deletion's mark in force.
- **Fix:** The leader executes a change only with a fencing token that it issued after the last different command about
  that bucket, key, or the rest of the cluster (`src/monitor/command_fence.h`). No clock is involved. A creation clears
  the mark of an existing bucket, and the deletion of an absent bucket sends a command too.
- **Test:** `LateCommandTest`, `BucketTest.DeletionOfAnAbsentBucketSendsACommandThatFencesItsCreation`, and
  `tests/s3/test_bucket_faults.py::test_creation_ends_an_interrupted_deletion`.
- **Cost:** One more round trip for each change, and a field in the request and the reply. Commands at older
  leaders are not fenced. A deletion that a creation overtakes fails with `kUnavailable`.
