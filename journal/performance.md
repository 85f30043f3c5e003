# Performance of the whole cluster

## Problem

T8 to T10 measure all parts together. This file records what only showed there. Current figures are in
[docs/performance.md](../docs/performance.md), and each part's own optimizations in
[transport.md](transport.md), [disk-io.md](disk-io.md) and [store.md](store.md).

"Quiet" is an otherwise idle 32-vCPU VM. "Busy" is one shared with compilers and tests, where a single
run is only a hint.

## How many nodes on 12 cores

The first guess was one node for each core. Quiet, single 5 s runs at `c5346c6`:

| | 12 nodes | 6 nodes (chosen) | 3 nodes | Ceph |
| --- | --- | --- | --- | --- |
| Zipf 4 KiB, ops/s | 394k | 393k | 262k | 16.3k |
| CPU µs/op | 27.6 | 18.6 | 15.9 | 482 |
| PUT p99 at 205k ops/s, open loop | 15.9 ms | 5.9 ms | | |
| Only writes, ops/s | 89k | 83k | | 8.9k |

Fewer nodes mean fewer connections and so larger batches. That matters because the kernel's TCP path is
about half of the CPU; the index thread is 5%. Six nodes also equal Ceph's six OSDs.

Single runs misled twice. The open loop's 5.9 ms looked like a pass, but three runs at `636ab4b` gave a
median of 11 ms and a worst run of 15.1. The 64 KiB mix first gave 46.5k against Ceph's 13.3k (3.5×),
and finally 39.5k against 14.5k (2.7×). Compaction became more eager between those commits, and the
final runs follow other cases on the same cluster. Neither effect was measured separately.

## Changes

| Change | Gain by itself |
| --- | --- |
| tcmalloc | About 20% of node CPU (busy; [transport.md](transport.md)) |
| A hash of the keys of a group's unapplied entries, so that most requests skip searching them | The search took 4.4% of CPU behind a slow disk. The gain was not timed. |
| Recycling more segments while the store is busy | See below |

## 1 MiB objects: still a miss

| Quiet | Picket, ops/s | Ceph, ops/s | Share of what `fio` overwrites |
| --- | --- | --- | --- |
| `c5346c6`, 12 nodes, one run | 1,303 | 1,524 | |
| `799baf9`, 6 nodes, one run | 2,290 | | 32% of 2,589 MiB/s |
| `636ab4b`, 6 nodes, median of three | 1,731 | 2,907 | 32% of 1,931 MiB/s |

The disk itself varies: `fio` gave 1,931 to 3,413 MiB/s within 20 minutes. The nodes use under 3 cores,
so the disk is the limit. Compaction copied about 35% of the bytes again. Segments were also removed
and created again, although first writes to allocated extents need a journal commit and the file
system discards freed ones.

| Experiment (busy, single runs) | Result | Kept |
| --- | --- | --- |
| Recycle more segments | No unlink remains; about 1,630 to 1,870 ops/s | Yes, but the quiet runs above do not confirm a gain |
| `store_burst_garbage_bytes` of 2 GB | About 2,480 ops/s, and nearly twice the space | No |
| 8 concurrent writes | No gain | No |
| Writes of 4 MiB | No gain | No |

Not tried: separate segments for large bodies and for compaction's copies, so that fewer live bytes move.

## 1,000 nodes

| Quiet, one run each | `799baf9` | `636ab4b` |
| --- | --- | --- |
| Idle node: CPU, % of a core | 1.51 | 1.39 |
| Memory, descriptors, disk | 44 MiB, 88, 20.2 MiB | 43 MiB, 88, 20.2 MiB |
| Healthy nodes demoted | 20 | 0 |
| Epochs | 12 | 3 |

Between the two, the slow-disk detector began to require more outliers while many disks have them
(`47ce66d`), and an idle node stopped counting missing bodies that cannot have changed (`0ed3b7b`).
The two were not timed separately. An idle node wakes about 245 times a second, mostly for heartbeats,
and 60% of its CPU is in the kernel. Start-up grows faster than the cluster (2.6 s for 200 nodes,
29.6 s for 1,000), which was not profiled. The size of the map and the placement time were not
measured in these runs, and 600 nodes were not run.

## Compaction and the read tail

On the busy machine, T13's ratio of p99 with and without compaction was 0.82 to 1.46 for reads, which
looked like a pass. The other load had raised both sides to 11 ms or more. On the quiet machine the
read p99 is 2.0 to 4.7 ms without compaction and 4.1 to 6.3 ms with it, and three pairs of four
miss 1.5×. Smaller reads and writes in compaction are the next thing to try.
