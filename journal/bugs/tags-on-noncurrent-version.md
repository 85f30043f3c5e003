# A key without purge tagged a noncurrent version

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The key tagged the current version by its id while a put replaced it. The tags changed after it was noncurrent.
- **Cause:** A read checked that the version was current, and the write had no condition.
- **Fix:** The write is conditional on the change version that the read returned. After a conflict, the check runs again.
- **Test:** `test_key_without_purge_tags_no_version_that_became_noncurrent` in tests/s3/test_rights_at_commit.py.
