# `read-copy` missed the lost destruction of a `null` version

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An object from before versioning was purged, and that write was lost. It was listed as `deleted`, whose command only adds a
  marker, or not at all. It stayed readable after the whole procedure.
- **Cause:** Current `null` versions were exempt, because a put replaces them without a delete.
- **Fix:** In a bucket that has had versioning, such a version is `destroyed` unless the copy has another `null` object for its key. That exception
  keeps the older bytes if the replacement cannot be saved. The row shows the version's exact id, because `--version-id null` would destroy a newer
  upload.
- **Test:** `test_lost_destruction_of_null_versions_is_repeated` in tests/s3/test_kept_copy_steps.py.
