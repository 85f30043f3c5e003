# Gets waited after a burst of deletes on full disks and a restart (K57)

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** After about 90,000 deletes on full disks and a restart, no group activated within 150 s.
- **Causes:** The request ids overflowed the journal, and the deletes then used up the log, so no activation entry fitted. The restarted node also applied
  its log in one batch, which made one row of ids for each group. A row is trimmed as a whole, and a group keeps its last one.
- **Fix:** The primaries hold deletes back before the journal overflows ([space levels](../full-disks.md#space-levels)). A row has at most 64 ids.
- **Failed attempt:** Rows of 4,096 ids passed the unit test, but not the tester's case. The last rows of 16 groups alone would fill a small journal.
- **Tests:** `FullJournal.DeletesWaitForTheirRequestIdsToExpire` fails with `deletes_ignore_space_level`. `StoreTest.MostRequestsOfOneLargeBatchCanBeTrimmed` was an expected failure.
  In one run each on three full ext4 file systems, 20 s of deletes overflowed every journal of the old build, and none of the new one.
- **Cost:** Such a store still accepts only about 85,000 deletes in 35 s. The others get `kOverloaded`.
