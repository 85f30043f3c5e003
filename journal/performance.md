# Performance of the whole cluster

## Problem

T8 to T10 measure all parts together. This file records what only showed there. The figures are in
[measurements/performance.md](measurements/performance.md), and each part's own optimizations in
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

## 1 MiB objects: first attempts

The diagnosis in this section was a guess, and mostly wrong. [compaction.md](compaction.md) has the trace
and the fixes.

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
miss 1.5×. The main cause was in the next section, not in the disk.

## Scheduling

In a trace of one store on an idle 32-core VM, iterations of the loop took 3 to 6 ms exactly while an
index batch or a flush ran. The reading is that the kernel wakes a thread on its waker's core, and one of
the two then waits for the 4 ms tick; the hints below bear that out. `store_benchmark` at 5,000 ops/s
with compaction, one run each:

| Background threads | Slice of the loop and its I/O threads | Read p99, p99.9 ms | Write p99 ms |
| --- | --- | --- | --- |
| Default | default | 3.9, 6.5 | 5.3 |
| `SCHED_BATCH` | default | 3.6, 9.1 | 3.5 |
| `SCHED_BATCH`, nice 10 | default | 4.8, 9.5 | 3.9 |
| `SCHED_BATCH` (chosen) | 100 µs | 0.9, 1.5 | 1.6 |
| `SCHED_BATCH`, nice 10 | 100 µs | 1.7, 2.9 | 2.7 |
| `SCHED_IDLE` | default | 1.2, 4.1 | 2.7 |

`SCHED_IDLE` was rejected also because any other busy program would starve the index.

In the open loop at 205,000 ops/s, the slowest puts waited for synced writes (p99 about 6 ms, on an
uncontended disk 0.5) and for stalled iterations. The PUT p99 was 9.7 to 11 ms before `b8b25de`, and in
three interleaved runs after it:

| | PUT p99 ms | Synced write p99 ms | CPU µs/op |
| --- | --- | --- | --- |
| Batch threads, default slice | 6.3, 5.1, 5.3 | 5.0, 4.5, 4.6 | 32.3 |
| And a 100 µs slice (chosen) | 5.8, 5.0, 4.6 | 4.0, 3.6, 3.4 | 32.2 |
| And `disk_use_io_uring = false` | 4.6, 5.1, 5.8 | 3.3, 3.3, 3.8 | 33.9 |

The fall from 10 to 5 ms is not attributed cleanly: batch threads, copy segments and the paced zero fill
arrived together, on another VM. One attempt to separate them was spoiled by the host, which withheld
CPU time (p99s of 6 to 40 ms in every variant).

With io_uring, a lone store's loop was on the core that takes the disk's interrupts in 27 of 34 samples,
and its write p99 for each second was 1.1 to 3.9 ms. With the thread pool it was never there, and the
p99 was 0.8 to 1.5 ms. Threads for writes and io_uring for reads is the next thing to try.

## CPU

Zipf mix, CPU µs/op in three interleaved runs at `69e6265`:

| | Runs | Kept |
| --- | --- | --- |
| As it is | 16.1, 14.8, 15.5 | |
| Transparent huge pages for the heap | 16.4, 15.6, 15.6 | No |
| A memtable of 4 MiB instead of 32 | 15.0, 15.8, 14.6 | No: within the noise, for eight times the flushes |

The profile is flat, and its top functions are the first to touch a cache entry or a fresh allocation, so
the guess was that TLB misses matter. They do not, at least in this VM. A build with `-flto` did not
link, and was not pursued.

## Regressions against `a82a1c9`

### An idle node

An idle node of 100 took 6 to 7% more CPU than the release. The reclaimer does not run on it, and it wakes
less often than before (190 times a second against 210). The difference is in user space, and spread out:
each function on a heartbeat's path, or in a group's tick, starts with cold caches and costs up to 1%.

Now a group without work gets every tenth tick, and the peer watcher keeps its peers in a sorted vector.
Quiet, ms of CPU a second, with the three clusters running at the same time:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `a82a1c9` | 10.8 | 12.5 | 12.9 |
| Before | 11.5 | 13.2 | 13.7 |
| With both changes | 11.1 | 12.5 | 12.4 |

The two were not timed separately. In the profile before them, ticks had about 5% of the samples and the
watcher's lookup 1%. Running the clusters one after another showed nothing: one build gave 10.2 to 12.3.

About 45% of the CPU is the kernel's waking and sleeping, once for each heartbeat. Answering half of the
heartbeats at once should batch those wake-ups. It was not tried, because the answering side's stamp would
be echoed 200 ms late, and its 400 ms lease would lapse briefly in every period.

### The Zipf mix

The cause is **not found**. The release and the new build have nearly the same profile. Quorum reads are
below 0.1% of the reads, and neither build relays or spreads any read in this benchmark. The one difference
found in the counters is the durable query of a read that waits 3 ms for a write: on a saturated machine, nodes
made 0.36 socket writes for each operation with it, 0.28 without it, and 0.31 in the release. On a quiet one
the socket writes are nearly equal. Quiet, thousands of ops/s, always in the order of the rows:

| | Six runs | Median | Kept |
| --- | --- | --- | --- |
| `a82a1c9` | 460, 419, 375, 347, 432, 374 | 397 | |
| Query after 3 ms, on the control connection | 494, 422, 352, 393, 409, 376 | 401 | Yes |
| On the data connection, and only once the oldest waiting read is 3 ms old | 423, 345, 337, 386, 381, 392 | 384 | No |
| After four median commit latencies (`0f01479`), with the idle node's changes | 475, 275, 228, 351, 366, 334 | 342 | No |

With the longer delay, the loops' batches were smaller. The guess is that the closed loop's requests then wait on
the hottest keys. Three later pairs, of the kept code with the idle node's changes against the release, gave
442, 402 and 378 against 457, 499 and 466. So the two series disagree, and a loss of up to 19% is not excluded.
Two of those three runs hedged 10% of the operations, against 7 to 8%, which is the next thing to examine.

Clients of the release send no clock, so a new node confirms their reads with a quorum. Busy, they cost it
26, 27 and 38 µs for each operation, against 20, 20 and 24 for new clients.
