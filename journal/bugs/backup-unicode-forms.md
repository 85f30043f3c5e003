# The backup skipped prefixes that differ only in Unicode form

- **Id:** upgrade-2. Found by a tester (a model).
- **Symptom:** 20 of 21 objects under `users/José/` were missing after a restore, and every command exited with 0.
- **Cause:** rclone normalizes names, and ignores one of two spellings as a duplicate.
- **Fix:** `picket-backup` replaces rclone in the manual. It treats keys as bytes, and lists without a delimiter.
- **Test:** `test_every_key_is_restored[unicode_forms]` in `tests/s3/test_backup.py`, with the manual's commands.
