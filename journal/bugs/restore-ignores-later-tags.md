# `restore --until` overrode later tags and undeletes

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An object that was tagged after `--until` was replaced, and one that was undeleted was deleted again.
- **Cause:** Only the time of the put was compared.
- **Fix:** The later of that and the time of the last tagging or promotion is compared.
- **Test:** `test_tags_and_undeletes_after_until_stay` in tests/s3/test_restore_counts.py.
