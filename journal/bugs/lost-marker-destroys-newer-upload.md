# The manual's step for a lost delete marker destroyed a newer upload

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A delete was lost in `accept-loss`, and the user uploaded the key again. "If it is lost, repeat the delete" then destroyed that
  upload in a bucket with suspended versioning.
- **Cause:** The step had no condition, and `read-copy` did not say that a key was written since. The step for a lost put left that comparison to the
  operator, with a race.
- **Fix:** The scan that finds the lost deletes also collects the cluster's rows of the copy's keys. Each row gets a `CONDITION`: `superseded`, or the
  option that fails once the key changes. Every command of the manual passes it. The writes are now repeated after the last node is read, because the
  repetition of one copy's write would supersede a newer copy's. It costs the command one entry in memory for each such row, and a second pass over
  the copy's index. A delete since the loss leaves no trace without versioning, so no condition can detect it; the manual says so.
- **Test:** `test_repeated_writes_keep_newer_uploads` in tests/s3/test_kept_copy_steps.py, which runs the manual's commands.
