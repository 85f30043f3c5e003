# A scheduled backup during a restore shrank it

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The backup moved every record that was not yet restored to `deleted/`. The next `restore` and `check` succeeded with 10 of 20
  objects.
- **Cause:** It could not tell a new, partly filled bucket from deletes.
- **Fix:** The backup stores [the bucket's id](backup-identified-a-bucket-by-time.md). Beside another one, it still copies, but deletes no record, and fails if it would have. A
  whole pass that finds every key, or `--new-bucket`, accepts the new bucket. Comparing each record's time with the creation time needs no state, but
  trusts two clusters' clocks. It costs three to five requests for each run. The guard needs one backup by this release, and a key that may list
  buckets. The manual now stops the scheduled backups first.
- **Test:** tests/s3/test_backup_of_new_bucket.py.
