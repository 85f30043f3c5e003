# An object that was uploaded again with equal bytes expired early

A model tester of release 0.5.0 uploaded the same bytes again at the second site, to restart their age. After the return, the first site expired them by the first upload, and replicated the deletes.
A retried event had the same effect without a failover. The comparison skipped a copy with equal bytes, metadata and tags.

An equal copy is now sent again if it is more than 5 s older than the source's version. Each site's clock measures its own age, so the clocks need not agree.

In a return, nearly every object of the second site is newer than its original. Sending them all would double the first site's versioned bucket.
So a sync applies the rule only if the copy has `x-amz-expiration`. That still sends most objects under a rule, and makes them expire later.
A rule that is added only after the return counts from the first upload. An exact answer needs the original's time in each copy, which is a new stored attribute that no copy of 0.5.0 has. That was not built.

Tests: `replica_keeps_old_age`, `Replication.SyncSendsAnEqualObjectOnlyIfARuleWouldExpireItsOlderCopy`, `test_sync_restarts_the_age_of_an_object_that_was_uploaded_again`.
