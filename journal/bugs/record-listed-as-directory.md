# A record whose name ends in `__XLDIR__` was never restored from MinIO

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The first `backup` exited with 0. Later ones, `check` and `restore` failed, without that key.
- **Cause:** MinIO stores the key `a/` as `a__XLDIR__`, and so lists the name `a__XLDIR__` as `a/`.
- **Fix:** No record's name has a slash, so a listed one at the end is converted back. Renaming such records would have left existing backups
  unreadable.
- **Test:** `test_record_that_the_store_lists_as_a_directory_is_restored` in tests/s3/test_backup_listings.py.
