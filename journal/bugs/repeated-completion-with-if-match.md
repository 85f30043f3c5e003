# A repeated CompleteMultipartUpload with `If-Match` got 412

- **Id:** a lead
- **Found by:** A tester, which is a model, named it as an untried lead. The model that fixed it reproduced it on 0.3.0.
- **How it showed:** Of concurrent equal completions of one upload, one succeeded and others got 412.
- **Cause:** A repetition listed the parts while the upload existed, and then compared the ETag that the first request
  had just stored.
- **Fix:** The ETag is compared first, and a mismatch is reported only if the upload still exists afterwards.
- **Test:** `tests/s3/test_concurrent_requests.py::test_concurrent_repetitions_of_a_completion_with_if_match_succeed`.
- **Cost:** None.
