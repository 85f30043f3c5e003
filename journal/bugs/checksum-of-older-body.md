# S3 stated an older body's checksum after a native put

- **Id:** s3-11
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** A native client stored new bytes with the metadata that `stat` had shown. boto3 and the AWS CLI
  then refused the download.
- **Cause:** The gateway keeps the checksum in the metadata entry `:checksum`, and trusted it whoever had written it.
- **Fix:** The public library drops `:checksum` and `:upload` from every put, commit and completion. The gateway also
  ignores the checksum of an object without an etag, which covers stored objects and older libraries unless they passed
  an etag. Binding the entry to the etag would not cover a client that keeps both.
- **Test:** `tests/s3/test_boto3.py::test_native_put_that_keeps_the_metadata_drops_the_checksum`, and
  `ChecksumTest.EntryThatAnOldLibraryKeptForANewBodyIsIgnored`.
- **Cost:** A native copy of an object has no S3 checksum.
