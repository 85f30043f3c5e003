# Suspending versioning during a restore destroyed `null` versions

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The restore exited with 0, and 97 of 100 versions from before versioning were gone.
- **Cause:** The command checked the bucket's versioning only at its start.
- **Fix:** Its copies and markers carry the condition that versioning is enabled. The primary tests it against the map by which it makes the
  entry. Such a key counts as failed. A primary of release 0.5.0 would ignore the condition, so a restore now needs feature version 6.
- **Test:** `test_suspension_during_a_restore_destroys_no_version` in tests/s3/test_restore_counts.py.
