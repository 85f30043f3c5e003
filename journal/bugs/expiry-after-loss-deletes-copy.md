# After a loss, an expiry deleted the destination's only copy

A model tester of release 0.5.0 let `accept-loss` return a key to an older version, which a lifecycle rule then expired. The replication deleted the newer, lost upload at the second site.

Only events from before the loss were withheld. An expiry, a change of tags and a promotion are newer, but follow from the older version.

The rule now looks at the state that would be sent, after the source has been read. In a group with an unresolved loss, only a version that a client wrote after the loss, or a client's delete since then, replaces a copy that differs.
The expiry of an object that was written after the loss looks the same, so its copy also stays until the sync.

Tests: `replica_follows_expiry_after_loss`, `test_lost_objects_keep_their_copies_until_the_loss_is_confirmed`.
