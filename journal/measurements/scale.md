# Scale

Figures are from **real hosts**, except in the section on [one machine](#one-machine-t8). Each server
had its own virtual machine, with TLS and default settings, except for a mark-out delay of 30 s.

On 600 nodes, release 0.1.0 served 205,000 requests a second, and twice that, through a slow disk, three
silent racks, a power loss and a re-copy. None of 135 million requests failed, and no promise was
broken. Through each rack failure, GET p99.9 stayed below 50 ms, and the slowest PUT took 1.6 s.
**The steady latency target is missed:** GET p99 is 11 to 14 ms against 10, and p99.9 is 34 to 46 ms
against 20.

## Hosts

| Part | Hosts |
| --- | --- |
| Nodes | 600 in 15 racks, each with 1 AMD EPYC vCPU, 4 GiB and ext4 on a loop device; 40,000 groups |
| Monitors | 5 with 4 vCPUs |
| Load | 75 with 8 vCPUs and 2 clients each, chosen from 90, mainly by their steal time |
| Workload | `cinderlane`, open loop, 205,200 requests a second, 3 million preloaded objects |
| Bare round trip, under load | 4 KiB: median 3.0 ms, p99 6.1 ms. ICMP to all nodes: median 2.1 ms, p99 5.7 ms, p99.9 12 ms. |

The network runs through tunnels that use the hosts' own cores. Under the steady load the median
node's host is 44% busy, of which Picket uses 11%. The machines are shared: processors differ by up to
a factor of 2, and 14 to 27 nodes lost 10% or more to steal time. The median load host was 19% busy,
and 30% at twice the peak. The busiest reached 53% in one period, when steal time was up to 38%.

## 600 nodes

One run of the whole timeline, on commit `69e6265`. A cell with several figures has one for each
repetition within that run. Latencies are in ms. An earlier attempt on the same cluster was stopped,
because its 50 load hosts could not carry the load (GET p99 23 to 44 ms, no error).

![p99 latency and throughput for each second of the faults](images/600-hosts.png)

| Situation | Figure | Target | Measured | |
| --- | --- | --- | --- | --- |
| T1, steady | GET median | | 2.4, 2.6, 2.5 | |
| | GET p99 | 10 | 11.0, 13.6, 12.8 | **missed** (a) |
| | GET p99.9 | 20 | 34, 36, 46 | **missed** (a, b) |
| | PUT median | | 5.9, 6.4, 6.4 | |
| | PUT p99 | 20 | 20.5, 24.6, 25.6 | **missed** (c) |
| | PUT p99.9 | 40 | 53, 60, 66 | **missed** (c) |
| | Errors | 0 | 0 | met |
| | False failovers, in the whole timeline | 0 | 1 node | **missed** (d) |
| T2, a disk capped at 20 operations a second under the primary of 195 groups | Their GET p99: first 10 s; afterwards | 24 | 13; 11 | met |
| | Their PUT p99: first 10 s; afterwards | 42 | 45; 34 | first **missed** (e) |
| | Time to demotion | 10 s | 3.2 s | met |
| | Other nodes demoted, in the whole run | 0 | 0 | met |
| T3, a silent rack (40 pauses within 6 ms) | The worst group takes writes again | 1.5 s | 1.44, 1.11 s | met |
| | Slowest PUT | | 1.13, 1.02 s | |
| | GET p99.9 of the first 10 s | 100 | 48, 46 | met |
| | Worst second's GET p99 from 3 s on | 25.6 | 13.8, 27.1 | one **missed** (e) |
| | Worst second's PUT p99 from 3 s on | 51 | 32, 37 | met |
| | Epochs | 5 | 3, 4 | met |
| | Changes of primary in a group; errors | 1; 0 | 1; 0 | met |
| T3, with the monitor leader (41 pauses within 3 ms) | The worst group takes writes again | 3 s | 1.05 s | met |
| | GET p99.9 of the first 10 s | 100 | 41 | met |
| | Worst second's p99 from 3 s on: GET; PUT | 25.6; 51 | 18; 29 | met |
| | Epochs | 5 | 11 | **missed** (f) |
| | Changes of primary in a group; errors | 1; 0 | 1; 0 | met |
| T4, the three racks return | Worst 5 s: GET p99 | 25.6 | 12, 15, 13 | met |
| | Worst 5 s: PUT p99 | 51 | 28, 29, 25 | met |
| | Every group clean after | | 2.9, 2.9, 2.8 s | |
| Power loss of the monitor leader's rack | GET p99.9; slowest PUT; errors | | 37; 0.91 s; 0 | |
| | Worst 5 s after its restart: GET p99; PUT p99 | 25.6; 51 | 24.6; 39 | met |
| | Every group clean after | | 11 s | |
| T5, a partitioned rack is re-copied; 105,000 replicas per node | Failover: GET p99.9; slowest PUT | | 34; 1.61 s | |
| | Re-copy: GET p99; PUT p99 | 19; 38 | 14; 32 | met |
| | Errors; false failure reports | 0; 0 | 0; 0 | met |
| | Three copies again | | 24 GiB in 44 s: 1.0 MiB/s per node | **missed**: [below](#re-copying-a-rack) |
| T6, twice the peak | Served; errors | 410,400 a second; 0 | 410,208; 0 | met |
| | GET p99; PUT p99 | | 160; 92 | |
| | 5 s after its end: GET p99; PUT p99 | 25.6; 51 | 10.5; 24 | met |
| T7, one object takes 38,550 reads a second | Other primaries: GET p99 | 10 | 9.0, 12.0, 10.2 | two **missed** (a) |
| | Other primaries: GET p99.9 | 20 | 18, 25, 20.5 | two **missed** (a) |
| | Other primaries: PUT p99 | 20 | 19, 22, 19.5 | one **missed** (c) |
| | Other primaries: PUT p99.9 | 40 | 52, 52, 51 | **missed** (c) |
| | Same primary: GET p99 | 10 | 12, 17, 11 | **missed** (g) |
| | Same primary: GET p99.9 | 20 | 34, 39, 23 | **missed** (g) |
| | Same primary: PUT p99 | 20 | 176, 88, 21 | **missed** (g) |
| | Same primary: PUT p99.9 | 40 | 336, 183, 62 | **missed** (g) |
| | The object's GET p99 | | 121, 156, 66 | |
| | Errors | 0 | 0 | met |
| 10 listings a second | Page of 1,000 keys: median | | 434, 451 | |
| | Slowest page | 1,000 | 704, 642 | met |
| | GET p99; p99.9 beside them | 10; 20 | 13, 20; 41, 76 | **missed** (a, e) |
| | PUT p99; p99.9 beside them | 20; 40 | 29, 40; 74, 100 | **missed** (c, e) |

The limits of T2 to T6 are multiples of the last steady figures, so they inherit that miss. "The worst
group" counts every write stall of 100 ms or more that begins within the limit, in any group. Only
each group's longest stall is recorded, so the slowest PUT is beside it. Overload beyond twice the
peak, and a flapping rack, were run only on [one machine](failure-latency.md).

| Cause | |
| --- | --- |
| (a) | Steal time on the load hosts. The 41 to 48 hosts that had less than 3% measured a GET p99 of 7.9, 8.7 and 8.4 ms, and a p99.9 of 28, 28 and 37 ms. |
| (b) | The top Zipf key takes 1.8% of the reads, and is replaced 22 times a second. Its reads wait while a write revokes the leases of its relays, so 5 to 6% of them took over 20 ms. Without that key, those hosts' p99.9 was 16, 19.5 and 22.5 ms. |
| (c) | A write cannot avoid a stalled primary, and up to 27 had 10% or more of steal time. Half or more of the nodes also compacted in each period, in bursts. Compaction is now paced, which gains little [on 40 nodes](#40-nodes) and was not measured on 600. The share of each cause is not known. |
| (d) | One host had no idle time, and 30 to 40% of steal time, for 18 s from the moment that 150 clients connected. Its node was marked down twice, without a client error. Why it stayed saturated is not known. |
| (e) | Not isolated. Listings raise the median node's host from 44% to 47 or 49% busy. |
| (f) | The failover took 4 epochs. The slow disk of T2 had been restored 4 s earlier, and its primary roles were returning. |
| (g) | The primary was about 55% busy, and relays took the object's reads. It had 5%, 5% and 1% of steal time. It gets 1,000 other PUTs in a period, so one stall sets their p99. |

| Promises | |
| --- | --- |
| Requests served; failed | 135 million; 0 |
| Wrong results | 0 |
| Acknowledged uploads read back; missing | 17.5 million; 0 |
| Operations checked for linearizability (the top key, and 1 key in 64); violations | 4.4 million; 0 |
| Clock uncertainty by which each was widened | 6.9 ms |
| Groups clean after the partitioned rack's return | all |
| Objects scrubbed; mismatches | 23.3 million; 0 |

One host vanished during the scrub, 20 s after every group was clean, so the last status showed its 205
groups as degraded. A cold start marked no node down. Under load, a node had 215 connections and up to
300 MiB of memory, and the monitor leader used 19% of one core and 97 MiB. Clients connect to all 600
nodes in 3 to 5 s.

A client that cannot reach a primary, while the cluster can, cannot write to that primary's groups.
Broken tunnels caused such timeouts in the first preload, before one host was replaced.

## 40 nodes

40 such nodes in 5 racks and 3 monitors, at 13,680 `cinderlane` requests a second from 6 load hosts with
8 vCPUs. Four hosts with over 20% of steal time were replaced. Latencies are in ms.

| Ten steady minutes (`7f0d002`) | Target | Picket | The [floor](../../docs/benchmarking.md#fault-timelines-on-separate-hosts) |
| --- | --- | --- | --- |
| GET p99, p99.9 | 10, 20 | 8.5, 14.8 | 9.1, 19.4 |
| PUT p99, p99.9 | 20, 40 | 16.4, 31.2 | 15.4, 28.3 |

None of the 8.2 million requests failed, and no node was marked down. A stalled but healthy node lost its
primary roles 13 times. In such a second the slowest PUT took about 95 ms, against 31 in the others.

| p99.9 in three runs (`bdf86df`) | Target for PUT | GET | PUT | PUT in four runs of `a82a1c9` |
| --- | --- | --- | --- | --- |
| Steady, 39 s | 40 | 13, 13, 10 | 36, 29, 25 | 34 to 96 |
| Its floor | | 20, 33, 11 | 27, 58, 20 | 25 to 48 |
| A rack is partitioned; first 10 s | 150 | 24, 18, 18 | 117, 115, 113 | 754 to 803 |
| A rack loses power; first 10 s | 150 | 27, 20, 20 | 106, 113, 96 | 999 to 1,147 |
| A rack and the monitor leader are paused; first 10 s | 300 | 17, 15, 16 | 205, 168, 180 | 737 to 770 (three runs) |
| One node loses 10% of its packets; from 3 s on | 2× steady | 11, 11, 9 | 26, 30, 28 | 147 to 193 |
| Its packets take 100 ms longer | 2× steady | 12, 12, 10 | 39, 29, 51 (**missed** by 1 ms) | 213 to 246 |
| Its link carries 10 Mbit/s | 2× steady | 12, 14, 11 | 36, 39, 25 | 721 to 1,671 |
| One load host cannot reach it (two runs) | No error | 10, 11 | 38, 44 | 39 to 57 errors |

No request failed, no healthy node was marked down, and every history was linearizable. In a rack failure,
the slowest PUT took 355 ms and the slowest delete 403 ms. Other limits were **missed**:

| Figure | Target | Measured |
| --- | --- | --- |
| Epochs after a power loss; the other rack failures took 2 to 5 | 5 | 6, 6, 6 |
| The worst second's p99 from 1.5 s after a power loss, in one run | GET 17, PUT 37 | 22, 47 |
| The worst 5 s of PUT p99 after a rack's return, in four of nine returns | 2× steady | 2.0 to 2.6× |
| Time until the node with 10% loss has no primary role, to within 0.5 s; the other bad links took under 1 s | 3 s | 2.4, 2.3, 3.1 |

### Re-copying a rack

One run of each workload (`8ebc092`). The media load is what these hosts can carry: 6 requests a second and node.

| | `cinderlane` | Target | `cinderlane-media` | Target |
| --- | --- | --- | --- | --- |
| Replicas per node; copied | 105,000; 4.8 GiB | | 1,700; 11.6 GiB | |
| Unthrottled and idle, MiB/s per node | 15.2 | | 31.6 | |
| Under load, MiB/s per node | 1.7 (**missed**) | 5.1 | 13.8 (**missed**) | 15.8 |
| Its time | 90 s | | 27 s | |
| GET p99 | 11.8 | 14.5 | 217 | 221 |
| PUT p99 | 33.8 | 35.3 | 401 | 467 |
| Errors; nodes marked down; demoted | 0; 0; 0 | 0 | 0; 0; 1 | 0 |

The hardware limit is the node's one core, which also carries the network's tunnel. These hosts cannot
meet both targets for `cinderlane`: a process that only uses 30% of the core at idle priority, as a third of
the unthrottled rate would, triples the p99 of Picket and of the floor. The default favours the latency.
At 13.8 MiB/s per node, 560 nodes would copy 200 TB in 7 hours.

Where all nodes share the disk of one idle machine (`bdf86df`, one run each), `t5-recovery` with 100,000
replicas per node took 20 s, or 2.6 times the unthrottled time, and kept its latency limits. `t5-media` at a fifth
of the load **missed** both limits: it copied 52 MiB/s per node against 100, and PUT p99 rose from 25 to 623 ms.

### A viral object, a slow disk and overload

One run of `load_and_disk.toml` (`bede468`).

| Situation | Target | Measured |
| --- | --- | --- |
| One object takes 2,600 reads a second; other objects' p99.9 | GET 20, PUT 40 | 10.5, 32; on its primary 7.3, 13 |
| The disk of the primary of 195 groups takes 20 operations a second; their p99 | GET 13.6, PUT 28 | 7.7, 20 in the first 10 s; then 8.5, 24 |
| Its demotion | 10 s | 4.0 s |
| Twice the load | No error | None; GET p99 16, PUT p99 45 |
| Eight times the load for 12 s: goodput | 80% of its maximum | **Missed**: it fell from 98,000 to 43,000 a second |
| The p99 from 5 to 10 s after that | GET 15, PUT 35 | **Missed**: 5,800 and 7,700, with normal medians |

## 20 minutes of random faults

One run (commit `a42faa8`) on 15 one-core nodes in 5 racks and 5 monitors. One load host, whose clock
was left alone, sent 5,130 `cinderlane` requests a second, and 1,000 more to 2,000 contended keys.

| Fault | Count |
| --- | --- |
| Power loss that drops unsynced data: a host, a rack, all nodes or all monitors | 22 |
| Partition: complete, partial or one-way, for 10 to 36 s | 28 |
| Pause of a host or a rack | 22 |
| Jump of every node's or monitor's wall clock, by up to an hour either way | 10 |
| Host destroyed and replaced by an empty one | 1 node, 1 monitor |

| Result | |
| --- | --- |
| Operations checked for linearizability (all keys); violations | 8.4 million; 0 |
| Wrong results | 0 |
| Objects read back; missing | 760,000; 0 |
| Groups clean at the end | all 1,000 |
| Objects scrubbed; mismatches | 725,000; 0 |
| Requests that failed | 1.4% |

The failures fell in four periods in which groups had no usable quorum. Two were partitions of two
racks from the other three. The others, of 28 s and 72 s, followed a power loss of all nodes, with a
rack then partitioned or a host destroyed. After a power loss, a group waits for all three replicas,
or for the missing one to be replaced (S15).

## One machine (T8)

    tools/run_scenarios.py t8-scale --param scale_nodes=1000

All processes ran on **one machine** of 32 vCPUs, and share its disk. Each node adds 120 groups and
20 ops/s, and a rack of 40 nodes is paused. A cell has one figure for each run. The 600 nodes had their
data on tmpfs, and builds and tests running beside them.

| | Target | 200 nodes | 600 nodes | 1,000 nodes |
| --- | --- | --- | --- | --- |
| Commit | | `636ab4b` | `69e6265` | `0184371` |
| Servers' cores | | 28, idle machine | 12, busy machine | 28, idle machine |
| Start-up (s) | | 2.6 | 12.7 | 28.7, 20.4 |
| Idle node: CPU, % of a core | 1.5 | 1.15 | 1.81 (**missed**) | 1.54 (**missed**), 1.35 |
| Idle node: private memory (MiB) | | 15.3 | 33 | 43, 44 |
| Idle node: descriptors | | 88 | 88 | 88, 88 |
| Largest empty node on disk (MiB) | 24 | 20.2 | 20.2 | 20.2, 20.2 |
| All idle monitors, % of a core | | 4.9 | 17.8 | 24.8, 20.6 |
| Steady GET p99 (ms) | | 1.0 | 45 | 8.5, 2.9 |
| Steady PUT p99 (ms) | | 2.3 | 84 | 14, 6.7 |
| The worst group takes writes again after (s) | | 0.86 | (saturated) | 1.29, 12.6 |
| Epochs | 5 | 3 | 3 | 3, 3 |
| Changes of primary in a group | 1 | 1 | 1 | 1, 1 |
| Errors; healthy nodes down or demoted | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

600 idle nodes need 11 of the 12 cores, so that run was saturated, and writes stalled throughout. The
12.6 s is the end of a write stall after the failover, in which one second had a PUT p99 of 967 ms. Its
cause is not known. Idle CPU depends on the host: with 1.4 cores of steal time, 1,000 nodes took 2.0%
each, and had a steady GET p99 of 38 ms (`412c1e9`).

    ninja -C build/test map_benchmark && build/test/bin/map_benchmark

| Nodes | Groups | First placement | Placement with a rack out | Map: encoded | In memory | Decoding |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 24,000 | 20 ms | 6 ms | 301 KiB | 2.9 MiB | 7 ms |
| 600 | 40,000 | 28 ms | 22 ms | 582 KiB | 4.9 MiB | 11 ms |
| 600 | 72,000 | 184 ms | 29 ms | 1,024 KiB | 8.8 MiB | 23 ms |
| 1,000 | 120,000 | 986 ms | 55 ms | 1,747 KiB | 14.6 MiB | 52 ms |

These are medians of three runs on the busy machine (`0503e18`). A node's connections do not grow with
the cluster, and the monitors' CPU grows at most linearly. Every node holds the whole map, so their total
memory grows faster than their number: 3 GiB at 200, and 42 GiB at 1,000. Start-up follows it.
In a profile of 600 nodes' start, the top cost was the kernel clearing new pages, with 35%.
