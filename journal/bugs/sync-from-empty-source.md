# A sync from an empty source emptied the destination

A model tester of release 0.5.0 rebuilt the monitors from a backup with a bucket that had since been deleted. It returned empty with its replication, and the advised sync deleted every copy.

The check refused an empty source only for a new URL. Now every check does, and it follows the listing until it finds an object or the end.
After a rebuild from an outdated map, a key that only the destination has is also [protected](sync-after-loss-deletes-copies.md), because one new object would make the source non-empty.
The cost: if a bucket was emptied while its events were dropped, the operator must empty the destination.

Tests: `sync_from_empty_source`, `test_sync_from_an_empty_source_deletes_nothing`.
