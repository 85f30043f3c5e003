# The outbox: events as rows of the group's table

## Problem

The access log missed 41 of 2,966 acknowledged uploads after three gateway crashes. An event must be as durable as its write, without
a second round of replication, through moves and splits, and while a destination is down for a day (11 million rows on a node).

## Rows, not a cursor into the log

The log is trimmed after a few thousand entries, and a cursor cannot pass a key that fails. A row in the ordinary table gets snapshots,
splits and the checksum (S21) for nothing. The open question was RocksDB: a queue is its known bad case, because each scan steps
over the tombstones of the rows before it.

`outbox_benchmark` fills one index with 11 million rows in 200 tables (139 bytes each on the disk), and trims them in pages of 256.
The figures are CPU times on a busy machine.

| Scans start at | Mean scan | Longest scan | CPU for each row, with compaction |
| --- | --- | --- | --- |
| A cursor | 0.8 to 1.4 ms | 3.7 ms | 11 to 24 µs |
| The subscription's first key | 6 to 11 ms | 42 ms | 19 to 38 µs |

A new primary has no cursor, and its one scan from the first key took 7 to 18 ms. So the cursor stays in memory, and nothing records it.
Range deletions were not tried: a failing key leaves holes, and the checksum needs each removed row anyway.

## What the primary keeps in memory

- **No scan in the steady state.** A scan first forces an index batch, which normally waits up to a second. So a stream that has reached
  the end takes its rows from the applied entries.
- **Totals for each table and subscription** are index rows that a start loads. They enforce the bound, and tell a new primary which
  streams exist. An idle group is never scanned.
- **A failing key.** A plain window fills with the rows of a key that a webhook rejects, and stops the group. Moving the one cursor back
  when the key recovers would scan a backlog once for every 64 rows of a hot key. The key's later rows are therefore skipped, and a second scan
  fetches them for all such keys together.
- **A hot replicated key.** One delivery at a time is 20 a second at 50 ms, so its lag would grow without limit. A delivery reads the present
  state, so a row that is not leased absorbs the later ones.

## Changes to the design

- The hold of 35 minutes alone lets a late put undo a delete for that long. Leases of one key therefore never overlap, and requests expire with
  their lease ([bucket replication](bucket-replication.md)). The price is that a new primary waits one lease for each key that has a row.
- A webhook's lease needs no echo, because a deposed primary can only cause a duplicate.
- A gap row is delivered like an event, and its trim names its version. So a drop during the delivery leaves the row.
- An enqueued key is refused by the depth of its group's window, not by bytes. Bytes include delivered rows that wait for their trim or their recheck.

## Bugs

- Found on paper: a primary is active once the backups have committed its activation, and may not have applied an earlier trim yet. It then merged a key's
  second row into the first, which that trim removed. Streams now wait until the activation is applied (`feed_starts_before_activation`).
- Found by a scenario: a delivered gap row did not count as untrimmed. The stream looked empty while the index had a row, restarted after 10 s, and delivered
  the gap three times.
- Found by the benchmark: at 25,000 writes a second, puts failed with "the disks are full" on an empty disk. `is_index_space_short()` was true between an index
  write and the extension of its journal. That had always refused a rare delete marker, and would now have given replications gaps. It now needs a failed reservation.
- Found by a tester: after a restart, a full replication stayed full for 35 minutes with nothing pending, because its held rows counted towards the bound. A backup cannot
  tell which rows are held, so a node now scales its primaries' undelivered bytes to all of its replicas.
- Found by a tester: a new primary reported no gap until its first scan. The totals now count gap rows.

## The cost for writes

Two subscriptions raise the p99 of 25,000 writes a second from 4.0 to 6.7 ms without any delivery, and to 9.2 ms with it ([results](../docs/results.md#the-outbox)). The target was 5%.
The rows alone cost 12 µs of CPU on each replica, twice what `outbox_benchmark` needs to fill an index. The likely cause, not measured: a batch closes at 2,048 operations and writes
several rows for each group, so events triple the batches. Counting an outbox row as an eighth of an operation was written and dropped, because a batch of long keys would then
outgrow the journal's headroom on a full file system.

## A limit that remains

Each change of primary starts the wait and the hold of a replication's earlier rows again ([the open bug](bugs/flapping-primary-delays-replication.md)).
