# A put that got 500 took effect after a write with `If-Match` was answered

- **Id:** s3-4
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With slow backups, a PUT got 500. A DELETE with its ETag got 404 at once, and then the object
  appeared.
- **Cause:** The gateway answered 404 and 412 from a read, which does not show an uncommitted write. PutObject,
  CopyObject, DeleteObjects and CompleteMultipartUpload did the same, and a copy in place decided all its conditions
  from its read of the source.
- **Fix:** Before it reports a mismatch, the gateway sends a delete with an impossible version through the log, and
  reads again. A copy in place sends that delete before its read. If the delete does not commit, the answer is 503.
- **Test:**
  `tests/s3/test_concurrent_requests.py::test_failed_condition_is_not_reported_before_an_unknown_write_is_settled`.
- **Cost:** A failed `If-Match` costs a log entry and a second read, and a copy in place a log entry.
