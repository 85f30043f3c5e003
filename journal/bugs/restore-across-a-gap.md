# A restore revived objects that were deleted before its time

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An object was deleted while versioning was suspended. A later write destroyed that `null` marker. The restore made the object current.
- **Cause:** It took the newest remaining version before the time for the one that was current then.
- **Fix:** A row records the entry that made it noncurrent. If that is not the next remaining version, the state at the time is unknown, and the key
  fails. `--allow-gaps` restores it anyway. An interrupted restore leaves no gap, because it removes the oldest marker last.
- **Cost:** A key also fails if the destroyed successor was written after the time, since its time is lost with it.
- **Test:** `test_version_whose_successor_is_gone_needs_allow_gaps` in tests/s3/test_restore_counts.py.
