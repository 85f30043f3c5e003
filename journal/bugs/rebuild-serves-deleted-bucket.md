# After a rebuild, a deleted bucket answered for its successor

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** A bucket was deleted and created again after the monitors' backup. After the rebuild, its objects were
  not found, and `put --if-absent` of their keys succeeded. Such a write then blocked `restore-bucket`.
- **Cause:** The backup's bucket kept the name, although the id of a recovered bucket had that name's hash.
- **Fix:** It becomes `replaced-ID`. As for every recovered bucket, the name does not exist until `restore-bucket`. The hash
  has 24 bits, so the rebuild does not assign the name itself, and `restore-bucket` can also return it to the earlier bucket.
- **Test:** `StoredBucketTest.IsRecoveredAndGetsItsNameBack`.
- **Cost:** After a collision of the hashes, an unrelated bucket needs `restore-bucket`, after the recovered one has had it.
