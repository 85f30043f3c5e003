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

- Unflushed changes also stay in memory, so checkpoints wait beyond 170 MiB. By calculation, that is about 700,000 such deletes
  that free no segment. A disk-based overlay would need the space that is lacking.
- A snapshot stages every row of its group, and can exceed the journal (`test_node_on_a_full_disk_installs_snapshots`). A fix
  would stage only the rows that differ, which changes how a table is replaced atomically. It was not tried.
