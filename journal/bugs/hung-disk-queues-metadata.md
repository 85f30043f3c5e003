# Open: a node with a hung disk queues metadata without a byte limit

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With 7,000 bytes of metadata, the node's memory grew by 17 KB for each put, to 2,862 MiB after 168,000.
- **Cause:** Beyond `write_queue_bytes`, `LogReceiver` refuses only bodies. Entries are bounded by `replication_window_entries` for each
  group, which is about 7 GB for 200 groups.
- **Possible fix, not tried:** Count metadata in the queue, and refuse entries beyond a multiple of its limit.
- **Expected failure:** `ResourceBounds.KnownIssueMetadataThatWaitsForAHungDiskIsBounded`.
