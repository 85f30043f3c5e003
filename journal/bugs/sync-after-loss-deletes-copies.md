# The sync that the status advised after a loss deleted the only copies

A model that read the records of release 0.5.0 listed this limit of the manual as a loss. `sync --overwrite` was the only way to complete the replication,
and it deleted whatever the operator had not copied back. No command showed which objects those were.

A sync after a loss now stores `protection_epoch`. It sends everything that destroys no copy, and the other keys stay pending, where `replication pending` names them.
A copy back, or a delete at the destination, resolves one key. `--confirm-data-loss` resolves all.

The protection ends with the sync. The sync's row for a key can be merged into an earlier row, so such a sync waits for every row that it finds, and not only for its own.
For the same reason, a second loss leaves those keys pending; the first version dropped their rows, which ended the protection.
Comparing `Last-Modified` would resolve some keys without the operator, but a wrong clock would then delete data.

The costs: a delete that was unsent at the loss needs the operator too, and more than 16,384 such keys in a group delay its other events. The protected sync needs feature version 6.

Tests: `Replication.SyncAfterALossKeepsEachOnlyCopyUntilItIsResolved`, `sync_protection_ends_early`, `second_loss_ends_protection`, `test_lost_objects_keep_their_copies_until_the_loss_is_confirmed`.
