# The JavaScript SDK's `paginateListParts` never ended

- **Bug:** Promise S2. A tester (a model) found it on the real programs.
- **Cause:** The last page had `NextPartNumberMarker`, and that paginator ignores `IsTruncated`.
- **Fix:** Only a truncated page has the element.
- **Test:** `test_multipart_upload` in `tests/s3/test_boto3.py`.
- **Cost:** None.
