# The log archive filled the disks, and an empty cluster refused puts

A model tester of release 0.5.0 replaced 100 keys with 7,000 bytes of metadata while one node was down. After about 8,000 puts on disks of
512 MiB, the other nodes refused every put. They still did with every group clean and every object deleted.

Three causes met:

- An archive ended only when the node had no space left for puts.
- Its dead rows were not removed while the node had no space for puts, although only their removal could make some.
- RocksDB compacts by the number of deletions. An archive row holds 64 entries, so a few deletions stood for gigabytes.

An archive now ends at the [fill limit](../fill-limit.md) of the index's device. Dead rows are removed unless the file system itself is full. A node
beyond the limit then flushes its index, and RocksDB compacts every table with such a deletion downwards.

The costs: a node beyond 85% keeps no archive, so a member that returns gets a snapshot. Each removed archive costs a compaction of level 0, and of
the first table of each deeper level.

Tests: `ResourceBounds.ArchiveEndsAtTheFillLimitWhilePutsAreAccepted`, `ResourceBounds.StoreThatRefusesPutsRemovesItsDeadArchive` and
`RocksDbStoreTest.IndexShrinksAfterAFewLargeArchiveRowsAreRemoved`.
