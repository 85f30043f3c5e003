# A listing from a backup missed that its bucket was deleted

**Found by** a model tester of release 0.5.0.

**Trigger.** A client with an old map reaches only a late primary, which has a bucket's deletion mark, and the one backup that lacks it. The listing succeeded empty,
although the bucket was deleted, or was created again and held an object.

**Cause.** An empty result counts if the bucket is unmarked in a map as new as the pages' epochs. When a backup supplies the page, the primary sends only its positions,
and that reply's epoch was ignored. Only the two together are a quorum.

**Fix.** The epoch of every reply counts. Such a listing now waits for the newer map. Usage queries share the code.

**Test.** `LateReplies.PositionsOfAPrimaryWithTheMarkLetNoBackupListADeletedBucket` failed before the fix. The weakened rule is `listing_ignores_epoch_of_positions`.
Random seeds delete no bucket, so they do not find it.
