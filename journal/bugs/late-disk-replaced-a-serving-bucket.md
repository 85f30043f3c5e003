# A late disk replaced a bucket that had served since a forced rebuild

- **Found by:** A model tester, on real processes. The second attempt of [this fix](forced-rebuild-omits-buckets.md) caused it.
- **How it showed:** An omitted node brought a later, deleted bucket of the same name. The serving bucket became `replaced-ID`, which the manual says to delete, and `restore-bucket` gave its name to the empty one.
- **Cause:** The rename assumed that the earlier bucket is empty, which holds only during the rebuild itself.
- **Fix:** Such a bucket becomes `recovered-ID` too. `restore-bucket` refuses while both exist, and then gives the name to the one that is left. Only an empty bucket can be deleted.
- **First attempt:** A prefix of its own. Another tester showed that its objects then answered "not found" once the other bucket was deleted, and that the health was silent.
- **Second attempt:** It refused only for a bucket that the rebuild had known. A third tester brought two late disks, and the first one's bucket was replaced (`SecondLateDiskReplacesNoBucketOfTheFirst`).
- **Rejected:** Renaming nothing. The earlier bucket would then keep answering "not found" for the other's objects.
- **Tests:** `OutdatedBackupTest.BucketThatHasServedRegainsItsNameFromALateDisk`. `LateDiskTakesANameOnlyFromAnEarlierBucket` now expects the refusal first.
