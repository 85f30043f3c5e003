# The backup dropped metadata and directory markers

- **Id:** upgrade-10. Found by a tester (a model).
- **Symptom:** `Expires`, user metadata such as `tier`, native metadata with a space, a capital or a newline, and keys
  that end in a slash were lost with exit code 0.
- **Cause:** rclone reserves some names and takes a marker for a directory. S3 headers cannot carry all native metadata.
- **Fix:** `picket-backup` reserves no name. It reads and writes native metadata in one encoded header, which the
  gateway now supports (docs/formats/backup.md). It fails if the source reports attributes that it cannot read, or if
  the destination does not return what was written.
- **Test:** `test_all_metadata_is_restored` and `test_every_key_is_restored[directory_markers]` in
  `tests/s3/test_backup.py`, with the manual's commands.
- **Cost:** Three new headers in the gateway's protocol.
