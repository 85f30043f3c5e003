# Undoing a delete overwrote newer uploads

- **Id:** upgrade-1. Found by a tester (a model).
- **Symptom:** After the documented undo, a key that had been replaced twice had its first version, and the third
  existed nowhere.
- **Cause:** The dated prefix held replaced objects beside deleted ones, and `rclone copy` overwrites whatever differs.
- **Fix:** `picket-backup` keeps deleted and replaced objects under separate prefixes. Its `undo` writes only absent
  keys, with `If-None-Match: *`.
- **Test:** `test_undoing_a_delete_keeps_newer_uploads` and `test_undo_keeps_a_concurrent_upload` in
  `tests/s3/test_backup.py`, with the manual's commands.
