# Reads in one round trip, without leases

## Problem

Release 0.4.0 stopped trusting clocks. Its primary asked both backups for an echo before each answer, so a read waited twice in series, and
the cluster served a quarter fewer requests than with leases. Leases remained as an option. They could give a stale answer, made replaces
wait 400 ms after a failover in both modes, and every new feature would have had to support them. **b3d1e3b is the last commit that has
leases, key leases and relays.**

Without a clock a read must hear two replicas after it began. That is four packets, and one round trip.

## Options

| Option | Result |
| --- | --- |
| An echo (0.4.0) | 12.7 packets for each GET at low load. It stays as the fallback. |
| A witness request for each read, which returns the group's interval | A prototype: 6 packets, and 185,000 to 201,000 requests a second against 151,000 to 176,000 with echoes and 210,000 to 219,000 with leases. |
| **Any later reply of a backup, with its map epoch** | Chosen. See below. |
| No query if another request to that backup is in flight | Not built. That request may wait for a disk, and the read with it. A query shares the packet anyway. |
| Always ask both backups | 9% more CPU, and no shorter tail [on hosts that stall](witness-reads-on-hosts.md#asking-both-witnesses). |

A node's epoch never decreases, and every reply carries it. So one reply confirms all reads that began before its request, for all groups of
that node. The client sends at most one query to a node in each loop iteration, and prefers a backup that gets a packet anyway. At
saturation the witness therefore costs almost nothing, and at low load it is the prototype's request. A backup of release 0.4.0 is a
witness without knowing it, and the gateway's key check counts the same replies.

The price: a witness whose map is newer than both the primary's and the client's confirms nothing until the client has that map. An echo had
the same wait at the primary.

## Measured

Six nodes on 12 of 32 idle cores, 4 KiB, 88% reads, 1,024 requests in flight. b3d1e3b and b5719c8 ran alternately, three times for 6 s each.
The later commit also lacks the bookkeeping of leases, so the gain is not the witness's alone.

| Case | 0.4.0 | With witnesses |
| --- | --- | --- |
| Zipf, thousands a second | 294, 294, 308 | 392, 394, 399 |
| The same, server CPU for each request, µs | 22.0 to 23.0 | 17.5 to 17.8 |
| Uniform, thousands a second | 275, 280, 291 | 336, 349, 363 |
| The same, GET p99, ms | 8.5 to 9.0 | 4.9 to 6.5 |
| The same, PUT p99, ms | 11 to 12 | 24 to 47 |
| Only writes, thousands a second | 52, 55, 88 | 50, 68, 81 |

Puts got slower in the closed loop, which now sends a quarter more of them to the same disk. That cause was not isolated. At a low rate,
nodes receive and send 6.7 packets for each request of the usual mix.

With 12 nodes on all 32 cores and thumbnails, the library gains 1.4 times and S3 only 1.1 times ([results](../docs/results.md#with-32-cores-and-at-a-light-load)).
The gateway's own work limits that path. Leases in 0.3.0 were 1.4 and 1.3 times as fast as 0.4.0, in separate runs.

## Details that mattered

- The primary states up to which epoch its interval lasted. The reply's own epoch cannot serve, because it is read after the disk.
- The primary names the witnesses. By the client's map, a backup that is marked down would count, and S15 (b) lets a clone of the primary
  activate without it.
- The second backup was first asked after 0.5 ms. In the simulator's jitter that repeated one query in ten, so it is 1 ms.
- A stale round trip made one batch use both backups. A sample now ends after a second.

## Leases during an upgrade

A fixed wait would have stopped every planned handover of the upgrade for 400 ms. New nodes grant no lease, so only the reports of old
nodes and a new process's first 400 ms remain (S10). The wait now precedes the activation, which removed the deferred writes.

## Write deadlines

Deadlines were on a clock that peers corrected. Stamps order all writes without it, so deadlines are on the raw clock again. The
worry was a leak: a frozen primary could accept a delayed chunk after its upload was reclaimed. It does not, because the reclaimer deletes
every reserved chunk by its key, and the stamp orders the put before that delete (`DelayedChunkAtAFrozenPrimaryLeavesNothing`). A delayed
writer record is found by a scan instead, so that one small row could remain. That is [a known issue](bugs/delayed-writer-record.md).

## Checks

The model has one read, with its two replies in either order. It fails for a witness of any interval, one that compares versions, one
from before the read, and one during a move. Comparing versions holds with intact disks, and fails only with a rolled-back one. The
scenarios `Witnesses` add clones, which the model lacks.

## Against the first version

Commit 370fa11 read with leases. In three alternating runs of 8 s of the Zipf case on six nodes, it served 379,000 to 397,000 requests a
second, and 5f2c756 served 360,000 to 414,000. The command of those runs was not recorded. This one shows a gap:

    picket local up --dir cluster --nodes 6
    picket bench --size 4096 --read-fraction 0.88 --zipf 0.99 --objects 50000 --duration 8 --clients 8 --concurrency 512

370fa11 served 316,000 to 338,000, and ded162d 271,000 to 284,000, which misses T9. Relays and versions are not the cause: beside d77fed5,
which has neither and served 268,000 to 297,000, it served 275,000 to 284,000.
