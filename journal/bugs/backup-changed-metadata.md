# A change of only the metadata never reached the backup

- **Id:** upgrade-5. Found by a tester (a model).
- **Symptom:** The restore had `visibility=public` where the object had `private`, and every command exited with 0.
- **Cause:** rclone copies nothing if the MD5 is equal, and its check compares no metadata.
- **Fix:** `picket-backup` compares each object's metadata and version with those in its record, and `check` compares
  the metadata too.
- **Test:** `test_backup_follows_changed_metadata` and `test_migration_follows_replaces_and_deletes` in
  `tests/s3/test_backup.py`, with the manual's commands.
- **Cost:** Each pass sends two HEADs to the source and one GET to the backup for an unchanged object.
