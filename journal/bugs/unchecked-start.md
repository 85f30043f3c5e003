# A start trusted its scans and its file names (K7, core-3)

**Found by** a review (K7) and a tester (core-3), both models.

**Symptom.** A scan of the segment rows that ended early would have made live segments dead. A copy that was restored over
another disk's files left damaged bodies in clean groups, and files that were never erased.

**Cause.** Only object rows had a checksum. Of two files with one id, the store kept either one.

**Fix.** Each index write stores a hash sum of the rows that a start loads, and a mismatch counts as a corrupt index. A start
that finds two files with one id fails and changes nothing: choosing by salt could still replay the other disk's log.

**Tests.** `IndexCheckTest.ShortScanAtTheStartIsReportedAsDamage` and `StoreTest.SegmentsOfTwoDisksAreRefused`.
Each was seen to fail with its check removed.

**Cost.** One more row in each index write, and one hash in memory for each of those rows.
