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

## What still overflowed it (K53, K55, K58)

Testers (models) found these too. [Space levels](../full-disks.md#space-levels) are their common fix.

| Trigger | It showed as | Fix | Test |
| --- | --- | --- | --- |
| About 150,000 deletes with keys of 1,000 bytes exceed 170 MiB of memory. | Deletes timed out although the peers had space, and gets did after a restart. | The node hands over its primary roles. If a quorum is in that state, deletes are refused, and the log's end stays for activations. | `FullJournal.DeletesPassAPrimaryWhoseIndexJournalIsFull`, a former expected failure. `ReadsSurviveRestartsIfNoCheckpointFits` and `ReclaimerLeavesTheEndOfTheLog` fail with their weakened rules. |
| 700 multipart objects with 6,000 bytes of metadata each are deleted. | Their reclaim records filled the journal, and the reclaimer had no log. | From feature version 6, an entry flag makes the record omit the metadata. The reclaimer's deletes pass a full journal. | `StoreTest.DeleteOfAChunkedObjectFitsInTheJournal`, a former expected failure. `FullJournal.DeletesOfChunkedObjectsWaitForTheReclaimer` runs the whole case. |
| A snapshot stages every row of its group. | No checkpoint fitted, for any group of the node. | Staging pauses at five eighths of the journal, and the node is marked out after 10 minutes. It still does not rejoin. | `FullJournal.SnapshotThatExceedsTheJournalWaitsForSpace`. `test_node_on_a_full_disk_installs_snapshots` remains an expected failure. |

**Cost.** Two bytes in each delete's entry. A snapshot that would just have fitted now waits for space.

Still open: with two members on full disks, the deletes that free no segment are finite, and then refused until space is freed (`FullJournal.KnownIssueDeletesContinueBeyondTheJournal`).
A second way to install a snapshot, which writes only the rows that differ, was not built. A member needs a snapshot after 250,000 missed writes, whose rows exceed the journal too.

## Not reproduced: a node stayed down after space was freed

That was seen once, on XFS. Six runs overflowed the journal with deletes among 260,000 objects: on one or three nodes, and with a kill, an
orderly restart or neither. In each, every group was clean within 9 s after space was freed.
