# A full disk stopped the index (disk-3, public-2, disk-5, disk-6, public-5)

**Found by** two testers, which are models.

**Symptom.** Listings hung, nodes did not start, or stopped serving after 60 s without exiting. It took a compaction of
the index that did not fit, used reserved blocks, a program that kept filling the disk, or the last inode.

**Cause.** The index freed a ballast file and called `Resume()`. Freed blocks need not return to the node, they are no
inodes, and `Resume()` waits without a limit for a compaction that keeps failing.

**Fix.**

| Option | Verdict |
| --- | --- |
| Close and reopen RocksDB | Not built. Opening needs new files too, and open snapshots hold the old instance's lock. |
| Rename allocated files into place | Not built. A table's size is not known ahead, and each truncation gives blocks away. |
| Wait in RocksDB's file system, and checkpoint into allocated files | Chosen. No call of the store waits for space. |

docs/formats/store.md describes the journal. RocksDB's write stalls are off, because they would last as long as the wait;
the index limits its unflushed bytes itself. ENOSPC from a sync stops the node, like any failed sync. A file system without
free inodes reports no free bytes, so puts are refused and the health shows it.

With only that, disk-3's deletes still stopped: compaction rewrote rows with 7 KB of metadata until the journal was full. On a
full file system it now leaves three quarters of the journal's headroom to deletes. A second tester found the same, and
`test_compaction_leaves_the_journal_to_deletes` fails without it.

An exceeded quota counts as a full disk (core-4). A node whose last checkpoint takes over 20 s after SIGTERM exits with an
error. After any fatal error, it logs the cause at once and exits within 5 s.

**Tests.** `test_index_works_while_a_program_keeps_the_disks_full`, for blocks and for inodes, and
`test_node_with_a_hung_disk_exits_after_sigterm`.

**Cost.** The unflushed changes (about 32 MiB at most, while flushes keep up) are in memory twice, and have space in both
journal files. Release 0.3.0 ignores the journal, so it discards an index whose last checkpoint is only there.
