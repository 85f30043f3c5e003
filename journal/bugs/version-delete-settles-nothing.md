# A conditional delete of a version was answered before an earlier put took effect

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After a put's 500, `DELETE ?versionId=null` with that put's ETag got 412 or 204. The object then appeared.
- **Cause:** The answer came from a read, which does not show an uncommitted write.
- **Fix:** If the comparison fails, an entry that changes nothing goes through the log, and the version is compared again, as for every
  other conditional write. Such a failure costs one commit.
- **Test:** `test_failed_condition_settles_a_put_with_an_unknown_outcome` in tests/s3/test_null_version.py.
