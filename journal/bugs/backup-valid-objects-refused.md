# Some valid objects could not be backed up or refreshed

- **Id:** upgrade-11. Found by a tester (a model).
- **Symptom:** The backup failed for a key with U+201B, 249 metadata entries, or 7,500 bytes of native metadata. It
  missed the replacement of a restored object whose metadata was kept.
- **Cause:** rclone escapes with U+201B, and adds metadata entries, including a time that it later trusts. The
  destination's limits on metadata applied.
- **Fix:** A record has the key and the metadata in its body, and a restore adds no metadata.
- **Test:** `test_objects_at_the_metadata_limits_are_restored` and `test_backup_follows_replacement_with_kept_metadata`
  in `tests/s3/test_backup.py`, with the manual's commands.
- **Cost:** A new format: only `picket-backup` restores a record, and it does not read backups that rclone made. It
  needs Python 3.11.
