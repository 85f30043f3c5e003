# Deletes on a full disk overflowed the index's journal

**Found by** a tester (a model).

**Symptom.** Another program filled the disks. After about 16,000 deletes of small objects with keys of 200 bytes,
every delete timed out. After a restart, gets failed too.

**Cause.** The journal held each removed key in full. Scattered deletes filled it before they emptied a segment.

**Fix.** Removed keys that do not fit are stored as hashes of 12 bytes. The journal has a quarter of the tables' size, so
it has room to remove every row of 48 bytes or more. Puts could then stay refused on an empty store, whose reserve counted
the dead rows. RocksDB now compacts once deletions outnumber the remaining keys.

**Tests.** `test_checkpoints_continue_after_many_deletes_on_a_full_disk` and `RocksDbStoreTest.IndexShrinksAfterMostRowsAreRemoved`.

**Cost.** A start from such a journal scans the whole index.

## Still open

- Unflushed changes also stay in memory, so checkpoints wait beyond 170 MiB. With keys of 1,000 bytes, that took
  about 150,000 deletes. A disk-based overlay would need the space that is lacking. In one run with only one full node, deletes timed out for the 30 s that
  they ran, because it kept its primaries. A real run needs 260,000 objects, and one to three minutes.
  So the expected failure, `KnownIssues.DeletesPassAPrimaryWhoseIndexJournalIsFull`, starts with a simulated journal that is already full.
- Each delete also keeps its request id for 35 s. A tester (a model) overflowed the journal with about 90,000 in that time, and the
  deletes waited. That depends on the rate, so it has no deterministic test. A fix would delay deletes at the primary, by each member's journal space.
- The reclaim record of a chunked object copies all its attributes. A tester (a model) deleted 700 multipart objects with 6,000 bytes of metadata
  each, and further deletes then filled the log. Only the reclaimer removes those rows, and it needs the log, so no group was active 130 s later.
  `StoreTest.KnownIssueDeleteOfAChunkedObjectFitsInTheJournal` shows the row's size. No fix was built. A row without the metadata changes
  the table's checksum, so all replicas must switch at the same entry. Log space for the reclaimer does not help behind a waiting delete, because
  the log is one queue.
- A snapshot stages every row of its group, and can exceed the journal (`test_node_on_a_full_disk_installs_snapshots`). A fix
  would stage only the rows that differ, which changes how a table is replaced atomically. It was not tried.

## Not reproduced: a node stayed down after space was freed

That was seen once, on XFS. Six runs overflowed the journal with deletes among 260,000 objects: on one or three nodes, and with a kill, an
orderly restart or neither. In each, every group was clean within 9 s after space was freed.
