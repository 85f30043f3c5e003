# Open bugs of the store (parts of K15 and K28)

Earlier reviews by models found these. No fix was built.

| Bug | Why it is open | Expected failure |
| --- | --- | --- |
| K15: no checksum covers a lookup or a listing's page | A sum over a table proves nothing about a range. That needs rows that name their successor, or a hash tree: a new format. RocksDB's block checksums do cover these reads. | [With a simulated fault](limits-without-a-fix.md): no real trigger is known. A scan that ends early is detected (listing-with-a-short-scan.md). |
| K28: writes wait on a full file system whose blocks a snapshot or reflink shares | No write is possible there without a free block, and any reserve is finite. | `test_deletes_continue_on_a_full_xfs_after_a_reflink_copy` |
| A node on a full disk cannot install a snapshot whose rows exceed the index's journal. A tester (a model) found it. | It now pauses, and is marked out. [Staging only the rows that differ](deletes-overflow-index-journal.md) would seldom help. | `test_node_on_a_full_disk_installs_snapshots` |
