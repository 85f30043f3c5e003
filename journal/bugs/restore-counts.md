# A restore's counts were false

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** It reported 300 keys as undeleted although a lifecycle rule had meanwhile expired most of their objects. After a disk
  stall, it reported its own copies and markers as skipped.
- **Cause:** Removing the markers checked nothing, and always counted. A retry after an unknown outcome failed its condition against the
  first attempt.
- **Fix:** The oldest marker goes last, on the condition that its removal promotes the chosen version. After any failed condition, the command
  reads the key, and tells a removed version, its own earlier write and another client's write apart. A key with several markers costs one more
  listing, so that a key that was written since keeps them.
- **Considered:** Removing the markers newest first, each on the condition that it is the newest. That is quadratic in the number of markers.
- **Test:** `test_key_counts_as_undeleted_only_if_its_object_has_returned` and `test_restore_counts_its_own_writes_after_an_unknown_outcome`
  in tests/s3/test_restore_counts.py.
