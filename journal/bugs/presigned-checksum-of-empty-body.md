# A presigned PUT ignored an explicit checksum of the empty body

- **Id:** leads-15
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With a URL that was signed for the SHA-256 of no bytes, other bytes were stored with 200.
- **Cause:** The exception for the CRC32 that the JavaScript SDK adds by default applied to every algorithm, and to
  explicit values.
- **Fix:** It applies only to that CRC32 beside `x-amz-sdk-checksum-algorithm=CRC32`, which the SDK does not add to its
  caller's checksum.
- **Test:** `tests/s3/test_clients.py::test_javascript_sdk`.
- **Cost:** A URL that the SDK presigns with another `ChecksumAlgorithm` and no body accepts only an empty body.
