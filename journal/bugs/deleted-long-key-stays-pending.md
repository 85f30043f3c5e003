# A deleted key with a long file name stayed pending for ever

A model tester of release 0.5.0 put and deleted a key whose last segment had 300 bytes. A versioned SeaweedFS answers its DELETE with 500, which never counted as delivered.

The [lookup before each delete](directory-key-destroys-copies.md) gets `NoSuchKey`, so no DELETE is sent.

Test: `Replication.KeyWhoseWritesAllFailStopsBeingPendingOnceItIsDeleted`.
