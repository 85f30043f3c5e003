# The restore omitted keys with two adjacent slashes

- **Id:** upgrade-3. Found by a tester (a model).
- **Symptom:** `uploads//a.jpg` was missing after a restore that exited with 0.
- **Cause:** rclone treats keys as paths.
- **Fix:** `picket-backup` stores the exact key inside each record.
- **Test:** `test_every_key_is_restored[empty_segments]` in `tests/s3/test_backup.py`, with the manual's commands.
