# A backup identified its bucket by the creation time

- **Found by:** A model tester of the guard for backups during a restore. No release had it.
- **How it showed:** While the monitors had no quorum, a backup copied nothing. After a rebuild and `restore-bucket`, every backup of the intact bucket failed, and advised a restore.
- **Cause:** The guard read `CreationDate` from ListBuckets. That call needs a monitor leader, and a recovered bucket has the time of the rebuild.
- **Fix:** HeadBucket reports the ids of the cluster and of the bucket, from the gateway's map. The backup compares those.
- **Cost:** The guard does not cover a source that is another store.
- **Test:** `test_backup_needs_no_monitor`. The rebuild was checked with the tester's script only.
