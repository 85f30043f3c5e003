# `restore-bucket` advised deleting the live bucket

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A name was used twice after the backup. The status kept asking for `restore-bucket`, which said to delete the bucket that it had just named.
- **Cause:** A node's log still names the deleted bucket, so both were recovered, and the command did not compare their ids.
- **Fix:** The newest gets the name, and the others become `replaced-ID` in the same step.
- **Test:** `StoredBucketTest.OnlyTheNewestOfTwoGetsTheNameAndTheOtherNeedsNone`.
