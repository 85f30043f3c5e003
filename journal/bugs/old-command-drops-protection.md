# The `sync` of release 0.5.0 deleted the protected copies

A model tester repeated a [protected sync](sync-after-loss-deletes-copies.md) with 0.5.0's command. That stored a state without `protection_epoch`, and all the only copies were deleted.

The monitors now compute the field, and ignore the sender's value. Only the end of the sync, or a change with `confirms_data_loss`, clears it. So 0.5.0's `sync --overwrite` is protected too, and cannot give up a copy.

Test: `ProtectedVersion.SurvivesARepeatedSync`.
