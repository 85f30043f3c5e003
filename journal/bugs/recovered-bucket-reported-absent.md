# After a rebuild, a recovered bucket was reported as absent

- **Found by:** A tester (a model), whose case still failed after the fix in rebuild-serves-deleted-bucket.md.
- **How it showed:** Until `restore-bucket`, a get of a confirmed object answered that its bucket did not exist. The name
  could be created again, and the new, empty bucket then hid the objects.
- **Cause:** Only `restore-bucket` compared a name with the hashes in the recovered buckets' ids.
- **Fix:** A lookup, creation or deletion of a name with such a hash fails with `kUnavailable`, and names the command to run.
- **Tests:** `test_rebuild_finds_buckets_created_after_the_backup` and `StoredBucketTest.IsRecoveredAndGetsItsNameBack`.
- **Cost:** One in 16 million other names is also unavailable until the recovered bucket is renamed or deleted. Libraries
  before 0.4.0 still report an absent bucket, but cannot create it.
