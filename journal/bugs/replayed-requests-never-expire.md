# The request ids of a replayed log never leave the index (open)

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** After a burst of deletes on full disks and a restart, no group activated within 150 s. Freeing space restored service
  within 1 s. So [the boot reserve](full-log-prevents-boot.md) does not always end that wait.
- **Cause, in part:** The restarted node applies its log in one batch, which makes one row of request ids for each group. A row is trimmed as a
  whole, and a group's last id is always kept. So the rows never shrink, and no checkpoint fits in the journal.
- **Failed attempt:** A row ended after 4,096 ids, as it does for a snapshot. That passed the unit test, but the tester's case still waited
  after 130 s, so it was undone. There was no time to find the rest.
- **Test:** `StoreTest.KnownIssueMostRequestsOfOneLargeBatchCanBeTrimmed`, an expected failure.
