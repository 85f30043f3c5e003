# The backup missed a replacement within one second

- **Id:** K3 and K48. Found by a developer (a model), who put a caveat in the manual; a tester (a model) reproduced it.
- **Symptom:** A multipart object that was replaced at the same size, in the second of its previous write, was restored
  with the old bytes. The test slept for a second, which hid that.
- **Cause:** rclone compares sizes and times in whole seconds.
- **Fix:** `picket-backup` compares the source's version and ETag with those that the record was made from. The sleep is
  gone.
- **Test:** `test_backup_follows_replacement_within_one_second` in `tests/s3/test_backup.py`, with the manual's
  commands. A proxy gives both versions one `Last-Modified`.
