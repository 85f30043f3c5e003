# Entries waited for a disk without a bound in bytes

A model tester of release 0.5.0 hung one node's disk during puts with 7,000 bytes of metadata. The node's memory reached 2.9 GiB. A healthy node
showed the same fault when it [caught up on 200 groups at once](../node-memory.md).

`write_queue_bytes` counted only bodies. Entries were bounded only by `replication_window_entries` for each group.

A node now counts the memory of its entries that are not durable: 1 KiB for each, and twice its keys and metadata. Beyond a quarter of
`write_queue_bytes`, a backup refuses entries of each group that has more than a 512th of it queued. The primary sends them again, as it does a refused
body, so a catch-up that outruns the disk sends some entries several times.

One counter for bodies and entries was rejected. Bodies that wait for space would have blocked the deletes of other groups, and the bound for a
catch-up would have been four times as high.

Test: `ResourceBounds.MetadataThatWaitsForAHungDiskIsBounded`.
