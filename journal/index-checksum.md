# A replica checks its own index (S21)

## Problem

One inverted byte on one node deleted 46,199 of 80,000 objects from all three replicas. RocksDB 7.8 ended a
scan with an OK status, a drain copied that short scan as a snapshot, and the two short copies outvoted the
right one. One read option fixes that bug, but a vote between replicas cannot catch the next one, because a
snapshot makes errors agree.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| The checksum | The scrub's chained digest; or a sum of row hashes | The sum. It can be updated for one row, and a correction can be added while rows change. |
| When a source checks | A whole scan before the first page; or the pages themselves | The pages. The first costs a second scan, and checks other reads than those that are sent. The source withholds the last page, since a receiver of 0.2.0 has no check. |
| The format | A new version; or optional fields | Optional fields. A build that rewrites a table's totals drops both, and the next scan restores them. |
| Whether a failed check persists | A record in the store; or memory | In the group's row. We first chose memory, because a snapshot or a vote repeats the check. A review showed that a restarted replica then counted as a copy, and could lead, until the next weekly scrub. |
| A failed primary | Rebuild at once; or hand over first | Rebuild only with three members caught up, and otherwise hand over. A rebuild counts as a damaged disk, and beside a retired one it blocks the group (S15), just when the lost disk needs a snapshot. |
| What the loser keeps | Its whole table; or the rows that the snapshot lacks | The difference. Two tables that share bodies count them twice, and would keep a small cluster's deleted data. Compaction moves the retained bodies; pinning them would pin nearly every segment. |
| How long | `store_erase_time_ms`; or a quarter | A quarter. Compaction can restart a file's age, and then needs three quarters. There is no command to discard earlier. |

"All three scans agree" had to be relaxed. With a wrong checksum everywhere, a retired or lagging member can
never scan, because it needs the snapshot that the failed checks forbid. Such a member is left out. One that
is merely down is not. Two replicas whose scans independently end at the same row, beside a third that cannot
scan, would therefore be believed.

A primary that needs a snapshot during peering had the same deadlock. It now asks the monitors for another
primary.

A replica whose snapshot failed and whose next scan passes is rebuilt too. Otherwise a fault that only paging
meets would repeat for ever.

The same review found that a rebuild trusted two more scans of the damaged table, since our injected fault
shortened only snapshots' scans. The one that links bodies to the new table lost a last copy, and the one that
removes the old table left bodies unerased. Both now compare with the table's count, and then look up each key
of the new table. Discarding the whole index instead would have lost that last copy too. A row that neither
finds is logged, and its body stays.

Not covered: lookups and listings (bugs/open-in-the-store.md).

## RocksDB's release notes, 7.9.0 to 11.14.0

| Fixed in | Bug | Reaches Picket | Action |
| --- | --- | --- | --- |
| 8.7 | A read error at offset 0 of a later table of a level shortens scans and compactions | Scans. A test shows that 7.8.3's compaction fails instead. | `ignore_range_deletions`. It does not apply to compactions, so the test guards a build against 8.x. |
| 9.0 | `MultiGet` can be wrong for a key that is repeated in its batch | Yes: compaction looks up each version of a key | Each key is passed once. We did not reproduce the bug. |
| 7.9, 8.7 | A failed flush misorders or deletes the output of a parallel one | No: `max_background_jobs = 2` allows one flush | A comment at the option |
| 9.5 | A failed write of the `MANIFEST` can delete the last valid one | Yes, on a failing or full disk | None. The index then counts as lost, which is reported as damage. |
| 9.10 | Compaction drops a key under a snapshot at sequence 0 | No: a store writes before its first snapshot | |
| 8.6 | Table footers have no checksum, and compactions do not count their records | Yes | The sweep below covers footers. S21 catches lost records. |
| 9.11 | `SetOptions()` can be reverted silently | Only the compaction trigger | |

The other wrong results need range deletions, ingestion, merge operators, blobs, transactions, prefix or
partitioned filters, asynchronous I/O, a row cache, the write-ahead log, several column families or another
compaction style. Picket uses none of these.

## What the sweep found

Inverting bytes in every file of a real index gave no wrong answer, but one byte aborted the process.
RocksDB parses a table's properties block before it verifies that block's checksum, and Debian builds it with
assertions. Such a node would have crashed at every start. The index's file system now verifies that block
first. It trusts its own reading of the format only if the table's metaindex passes the same check, because a
false alarm would discard every node's index at once.

## A snapshot that a quorum needs

A backup that lagged beyond the log waited for the recovery budget even when its group could not commit
without it: 10 to 27 s. The primary now marks such an offer as urgent.
