# A scrub passed an index that was damaged on the device

Bug: t9-5. Found by a tester (a model).

## How it showed

A sector of a table was overwritten on one node's device, and later on a second's. A scrub passed after each. Both nodes lost their
indexes at the next start with a cold page cache, and 4 of 8 groups refused requests.

## Cause

The scrub's scans read from RocksDB's block cache and the page cache. They also covered only the object rows, not the other rows,
the filters, the block indexes, the footers, `MANIFEST` or `CURRENT`.

## Fix

A scrub starts with the index's live files. It evicts each from the page cache and verifies it with a reader of its own. Corruption
stops the node, as it does in any other read, and the next start copies the groups from the peers. A file that is unreadable or missing
counts as an unrepaired mismatch, and discards nothing.

## Tests

`test_scrub_finds_index_damage_behind_the_caches_of_rocksdb`, and `IndexCorruptionTest.Verification*`. Only the tester's script
covers the page cache.

## Cost

Each scrub reads the index once more, within the recovery budget. Snapshots and compaction wait while one table is verified.
