# A restore revived objects that were deleted before its time

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An object was deleted while versioning was suspended. A later write destroyed that `null` marker. The restore made the object current.
- **Cause:** It took the newest remaining version before the time for the one that was current then.
- **Fix:** A row records the entry that made it noncurrent. If that is not the next remaining version, the state at the time is unknown, and the key
  fails. `--allow-gaps` restores it anyway. An interrupted restore leaves no gap, because it removes the oldest marker last.
- **Cost:** A key also fails if the destroyed successor was written after the time, since its time is lost with it.
- **Test:** `test_version_whose_successor_is_gone_needs_allow_gaps` in tests/s3/test_restore_counts.py.

## A promotion hid the gap

- **Found by:** A model tester of that fix.
- **How it showed:** After the time, the marker was removed by its id, and the key was deleted again. The restore revived the object, and exited with 0.
- **Cause:** The row records only its last move, which then matched the new marker.
- **Fix:** The row keeps the time of its last promotion. One after `--time` counts as a gap.
- **Cost:** A change of tags overwrites that time, so a version that was tagged after `--time` needs `--allow-gaps` too. Telling them apart needs a new field in every row.
- **Test:** `test_version_that_was_promoted_after_the_time_needs_allow_gaps`.

## `--delete-newer` had no gap check

- **Found by:** A model that reviewed that fix.
- **How it showed:** The object that a key had at the time was destroyed. The restore added a marker, and counted the key as restored.
- **Cause:** The remaining rows equalled those of a key that had no object then.
- **Fix:** A removal leaves a [trace](../removal-traces.md). The key fails if that, or a newer `null` version, may hide an object.
- **Test:** `test_delete_newer_keeps_a_key_whose_object_at_the_time_is_gone`.
