# The backup lacked keys with dot segments, and the longest keys

- **Id:** K2. Found by a developer (a model), who put a caveat in the manual; a tester (a model) reproduced it.
- **Symptom:** `a/./b`, `a/../c` and a key of 1,024 bytes were missing after a restore.
- **Cause:** rclone treats keys as paths, and the backup's prefix made the longest keys too long.
- **Fix:** A record's name is one path segment of at most 200 bytes, with a hash for a long key.
- **Test:** `test_every_key_is_restored[dot_segments_and_long_keys]` in `tests/s3/test_backup.py`, with the manual's
  commands.
