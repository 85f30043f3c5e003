# The backup saved a mix of two versions

- **Id:** upgrade-4. Found by a tester (a model).
- **Symptom:** A video of 260 MiB that was replaced during the backup was saved with bytes of both versions.
- **Cause:** rclone reads independent ranges of a large object, and a multipart ETag gives it nothing to verify.
- **Fix:** `picket-backup` takes the metadata and the body from one GET. After a broken connection it resumes only if
  the new response has the same version, ETag, time, size and metadata. Otherwise it aborts the upload and starts again.
- **Test:** `test_interrupted_download_saves_one_whole_version` in `tests/s3/test_backup.py`, with the manual's
  commands.
- **Cost:** One object is copied over one connection; only different objects are copied in parallel.
