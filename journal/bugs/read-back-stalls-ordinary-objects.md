# The read-back kept ordinary objects pending

A model tester of [the read-back](store-drops-accepted-object.md) found headers that stores change: SeaweedFS replaces `application/octet-stream`, and MinIO rewrites an `Expires` and drops two names of client-side encryption. Those keys stayed pending.

After a mismatch, the object is now sent once more, with an entry that encodes all of its metadata. A copy with that entry is complete, whatever the store did to the standard headers.
The existing encoded entry could not serve: a copy that has it beside an outdated `Content-Type` would look the same. Every `Expires` that is not canonical is encoded from the start.
The cost is a second upload of each such object.

Test: `test_header_that_minio_changes_keeps_no_key_pending`.
