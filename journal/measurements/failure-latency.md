# Latency through failures

What clients see on a local cluster while disks slow down, racks fail and load exceeds capacity.
[benchmarking.md](../../docs/benchmarking.md#scenarios) describes each scenario and how to run it.

| Target | Result |
| --- | --- |
| T2, slow disk | Met in 12 of 12 runs. |
| T3, silent rack | The limits for the first 10 s were met in 7 of 9 runs, and **missed** in two on a saturated machine. Four more runs **missed** the p99 of a later second. |
| T4, returning or flapping rack | Met in 9 of 9 runs. |
| T5, recovery | See [scale.md](scale.md#re-copying-a-rack). |
| T6, overload | Met in 2 of 3 runs. Goodput held in all; **one missed** the PUT p99 after the overload. |
| T7, hot object | Met in 3 of 3 runs. |

Every checked history was linearizable (T6 checks one key in four), and every upload was read back.
No healthy node was marked down or demoted, and no request failed except beyond capacity.

## Method

    tools/run_scenarios.py --runs 3

- One 32-vCPU AMD EPYC virtual machine with ext4 on one virtio disk, which all nodes share. One
  cluster at a time ran on 16 vCPUs, with builds and tests on the others.
- 30 nodes in 5 racks, 5 monitors and 2,000 groups on loopback, with default settings.
- The `cinderlane` workload in an open loop, at 10,260 ops/s. The generator's threads used at most
  33% of a core each, and on average 44% in T6.
- The machine's host is shared. Steal time varied from 0.1 to 4 cores, and the steady PUT p99 from
  1.5 to 9 with it. A limit that derives from a noisy start is looser.
- Each cell lists the runs in the same order. Latencies are in ms. "2× steady" is the larger of
  that and steady + 5 ms, where steady is the first 10 s of the same run.

Without a fault (T1, commit `2b9f331`):

| GET median | GET p99 | GET p99.9 | PUT p99 | PUT p99.9 | Servers' CPU (cores) |
| --- | --- | --- | --- | --- | --- |
| 0.29, 0.27, 0.29 | 1.5, 1.3, 1.5 | 3.0, 2.9, 2.8 | 4.2, 3.8, 3.9 | 7.4, 6.1, 6.0 | 3.0, 2.7, 2.9 |

## T2: a slow disk

Commit `d54cfee`. The node is primary for all of its 195 groups. The table has the p99 of those
groups only, which must stay within 2× steady. The node must be demoted within 10 s.

| 300 ms added to | 1% of syncs | 10% of syncs | All syncs | All reads (caches off) |
| --- | --- | --- | --- | --- |
| GET, steady | 2.6, 3.1, 3.1 | 2.5, 1.7, 2.4 | 1.6, 1.3, 2.2 | 5.0, 3.9, 2.9 |
| GET, first 10 s | 2.1, 2.8, 3.0 | 3.4, 2.9, 2.1 | 1.2, 1.3, 2.8 | 7.4, 5.0, 3.5 |
| GET, afterwards | 2.4, 2.6, 1.3 | 2.5, 2.5, 1.5 | 1.3, 1.3, 2.0 | 6.1, 2.6, 2.9 |
| PUT, steady | 5.5, 7.7, 6.4 | 5.5, 4.6, 6.1 | 4.2, 3.8, 4.9 | 9.2, 7.3, 5.2 |
| PUT, first 10 s | 4.6, 5.4, 6.9 | 9.2, 6.1, 5.2 | 2.9, 3.1, 5.5 | 11.3, 8.2, 5.6 |
| PUT, afterwards | 5.6, 6.4, 3.3 | 6.3, 6.9, 4.4 | 3.5, 3.5, 5.1 | 11.3, 4.9, 5.9 |
| Demoted after (s) | 4.7, 3.4, 4.9 | 3.3, 3.0, 3.3 | 3.4, 3.4, 3.0 | 3.5, 3.4, 3.2 |

![p99 per second while one node's disk reads take 300 ms](images/slow-reads.png)

## T3: a silent rack

Commit `4bb8723`, with the data on tmpfs. Builds and tests shared all 32 vCPUs, and saturated them in the
third runs, as the steady figures show. [scale.md](scale.md) has the same faults, and degraded links, on
separate hosts; [monitors.md](../../docs/monitors.md#fast-handovers) has the mechanism.

| | Limit | Paused | Partitioned | Paused with the monitor leader |
| --- | --- | --- | --- | --- |
| GET p99, steady | | 5.9, 7.3, 22 | 13, 7.0, 76 | 14, 7.4, 131 |
| PUT p99, steady | | 8.7, 12, 28 | 18, 11, 92 | 21, 12, 147 |
| GET p99.9, first 10 s | 50 | 13, 35, 37 | 32, 20, **156** | 35, 22, **127** |
| PUT p99.9, first 10 s | 150; 300 with the leader | 60, 68, 86 | 111, 78, **254** | 147, 125, 197 |
| Longest wait of a group's writes, replaces included | 1,000 | 378, 342, 258 | 341, 357, 392 | 325, 369, 348 |
| GET p99, worst second from 1 s on | 2× steady | 6.7, **34**, 36 | 14, **15**, 96 | **31**, **20**, 123 |
| PUT p99, worst second from 1 s on | 2× steady | 13, **37**, 36 | 18, 18, 109 | 38, **24**, 135 |
| Epochs | 5 | 3, 3, 4 | 3, 3, **6** | 2, 2, 5 |
| Most changes of primary in a group | 1 | 1, 1, 1 | 1, 1, **2** | 1, 1, 1 |

In three of the four runs that missed a later second, that second came 7 s or more after the fault.

## T4: a rack that returns or flaps

Commit `3f4879f`. The p99 is that of the worst 5 s after the return.

| Return after 10 s of | GET p99 | Limit | PUT p99 | Limit | Clean after (s) |
| --- | --- | --- | --- | --- | --- |
| a pause | 1.8, 2.2, 2.8 | 6.2, 6.2, 5.8 | 5.6, 5.4, 6.4 | 8.2, 8.0, 7.6 | 2.2, 1.0, 1.3 |
| a power loss | 3.9, 2.2, 2.0 | 6.6, 6.0, 6.8 | 8.4, 5.8, 6.7 | 9.2, 7.6, 9.7 | 2.8, 2.5, 1.6 |

In 5 minutes, 37, 38 and 36 flaps of a rack caused at most 1 failover in any group, against a limit
of 3 (commit `2b9f331`).

## T6: overload

Commit `d54cfee`. The servers run on 6 cores. Each step after the first lasts 5 s.

| | Limit | Runs |
| --- | --- | --- |
| Errors at twice the peak | 0 | 0, 0, 0 |
| GET p99 at twice the peak | | 5.9, 7.4, 20 |
| PUT p99 at twice the peak | | 17, 23, 47 |
| Goodput at 164,160 ops/s | | 158,100, 156,945, 139,677 |
| Goodput at 328,320 ops/s | | 160,083, 158,827, 140,502 |
| Goodput at 656,640 ops/s | | 170,132, 146,902, 129,326 |
| Least goodput beyond capacity, of the maximum | 80% | 94.1%, 92.5%, 92.0% |
| GET p99 from 5 s after the overload | 7.4, 7.8, 13.3 | 2.6, 7.0, 9.7 |
| PUT p99 from 5 s after the overload | 11.8, 14.8, 38.9 | 6.8, **18.4**, 23.6 |
| Steal time (cores) | | 0.7, 1.6, 2.4 |

In the second run the backlog was gone 3 s after the overload. Steal time was 1.0 core in its steady
seconds and 2.7 in the window that missed, which is the probable cause. The third run passed against
limits from a noisy start.

## T7: a hot object

Commit `2b9f331`. One object takes 20% of the reads, 1,988 per second. Its own GET p99 is 3.4, 3.2
and 3.8.

| Other objects | GET p99 (10) | GET p99.9 (20) | PUT p99 (20) | PUT p99.9 (40) |
| --- | --- | --- | --- | --- |
| on the same primary | 1.3, 0.8, 2.0 | 2.8, 1.4, 3.8 | 3.6, 2.2, 4.7 | 5.4, 3.8, 6.1 |
| on other primaries | 1.3, 0.8, 2.1 | 2.6, 1.6, 3.8 | 3.4, 2.4, 5.5 | 5.4, 4.1, 8.2 |
