# Rebuilds from backups out of order omitted a bucket

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A rebuild from an older backup, a new bucket, and a rebuild from a newer backup with a partitioned bucket. The new bucket was gone.
- **Cause:** Every id below the map's last one counted as a deleted bucket's. Ids increase only within one history.
- **Fix:** If a disk's boot id shows a rebuild that the map predates, each of its unknown buckets from after a rebuild is recovered.
- **Tried:** Recovering every unknown id. Logs still name buckets that were deleted before the backup, and each would displace its live successor's name.
  The first fix still did that in a cluster with an earlier rebuild, as a model tester showed. So the range just below the map's last id
  counts as deleted, and only a bucket with a higher serial number displaces another.
- **Test:** The two `SecondRebuild` tests of `OutdatedBackupTest`.
