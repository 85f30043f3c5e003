# A versioned MinIO listed nothing below a deleted key, and the status was complete

A model tester of release 0.5.0 put and deleted `a`, and then put `a/b`. The delete marker of `a` hides `a/b` from MinIO's listings. The gateway looked for a parent only at the source.

In a store that cannot hold both keys, each put is now followed by a GET of each parent. An object or a marker there keeps the key pending. That costs one request for each `/`.
Listing the key does not work: with `max-keys=1` MinIO answers from the object itself, and a longer listing reads the whole directory.
A delete of an absent `a` is no longer sent, so it adds no marker above existing keys.

A parent whose copy was in flight during the whole delivery of its child was still missed. Now the child aborts each parent's open uploads before that GET,
and an upload looks for a child again once it is open. One of the two therefore sees the other. That costs one more request for each `/`, and one for each upload.
An empty parent is sent in one request, so it is [still missed](open-at-the-second-site.md).

Tests: `replica_hidden_by_marker`, `replica_hidden_by_late_parent`, `replica_upload_ignores_child`, `test_versioned_minio_completes_no_key_that_it_does_not_list`.
