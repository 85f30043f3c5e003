# A late duplicate of a part failed a completion (K18)

- **Found by:** a model, in the review before 0.3.0.
- **How it showed:** CompleteMultipartUpload answered `InvalidPart` when a repeated UploadPart with the same bytes
  committed during it.
- **Cause:** The gateway translated ETags into versions once. The duplicate has the same ETag and another version.
- **Fix:** The gateway reads the parts again, as long as their versions change and their ETags match.
- **Test:** `test_completion_succeeds_beside_a_duplicate_of_its_part` in tests/s3/test_concurrent_requests.py.
- **Cost:** None.
