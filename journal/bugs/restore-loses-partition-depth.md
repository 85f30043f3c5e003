# `picket-backup restore` lost a bucket's partition depth

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** It created a bucket of depth 2 with depth 0, which cannot be changed, and exited with 0.
- **Cause:** The S3 API neither showed nor set the depth.
- **Fix:** HeadBucket shows it, and the backup stores it. `restore` then refuses to create the bucket, and names the command that does. A header for
  CreateBucket would save that step, but other stores and older gateways would ignore it silently.
- **Test:** `test_restore_creates_no_bucket_without_its_partition_depth` in tests/s3/test_backup_of_new_bucket.py.
