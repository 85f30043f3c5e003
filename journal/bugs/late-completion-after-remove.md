# At another store, a delayed completion replaced an object after `replication remove`

A model tester of release 0.5.0 delayed the body of a CompleteMultipartUpload to MinIO, and restarted the gateway. Only the key's next delivery aborts that upload, and none follows a removal.

`remove` now first marks the state `is_being_removed`, and raises `access_key_version`, so that each new delivery sees the mark. Such a delivery only aborts its key's uploads.
The command waits for the rows that were pending, and fails if they stay. Aborting all uploads of the bucket would have hit those of an application that already writes there.

The cost: with a store that is down, `remove` needs `--force`. After the loss of the first site no gateway is left to do this, so the manual's step remains for that case.

Tests: `Replication.RemovalAbortsALateCompletionAndCopiesNothing`, `test_remove_succeeds_only_after_it_has_aborted_a_late_completion`.
