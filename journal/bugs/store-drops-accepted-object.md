# MinIO dropped what it had accepted, and the status was complete

A model tester of release 0.5.0 found that MinIO drops `Expires: 0`, and stores no empty object with the metadata `snowball-auto-extract`. Only keys that end with `/` were read back.

Every copy at another store is now read back, for one more HEAD. It must have the size, the metadata, and the ETag that the write returned. Headers that the store adds are accepted.
An `Expires` that is no date travels with the encoded entries, so that key completes.

Each retry would upload an object with dropped metadata again, and add a version. So a gateway remembers that failure for up to an hour.

Tests: `test_minio_completes_no_object_that_it_drops`, `Replication.DroppedMetadataKeepsItsKeyPendingWithoutEndlessUploads`.
