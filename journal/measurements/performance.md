# Performance on one machine

This page covers targets T9 and T10. T8 and results from real hosts are in [scale.md](scale.md), T11 is
in [docs/results.md](../../docs/results.md#the-s3-api), and T12 and T13 are in [store-performance.md](store-performance.md).

| | Target | Result | Verdict |
| --- | --- | --- | --- |
| T9 | 4 KiB, 88% reads, Zipf, 12 cores: 10× Ceph's rate at 1/20 of its CPU per operation | 0.1.0: 21.4× at 1/24.8 | met in every run; 0.2.0 is 12% slower |
| T9 | 205,000 ops/s with uniform keys, open loop, at a p99 of 10 ms | GET 2.2 ms, PUT 6.8 ms | met in three runs of four |
| T10 | Only 4 KiB writes: 5× Ceph | 8.7× | met in every run |
| T10 | 64 KiB mix: 3× Ceph, or 70% of the disk's limit | 4.5×, 61% | met in the median (worst run 2.3×) |
| T10 | 1 MiB mix: 85% of the disk's limit | [87%](#1-mib-objects) | met in the median (worst run 80%) |

## Hardware and method

- Commit `ebf7a3e`, release build, on an otherwise idle VM: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18,
  and ext4 on one virtio disk that all servers share. The VM's host has other tenants.
- The disk's limit is the rate of synced 1 MiB overwrites from 12 `fio` jobs, measured after each round
  of the 64 KiB and 1 MiB cases. It ranged from 853 to 2,453 MiB/s. A percentage is the median of the
  rounds, and counts only the three copies of the clients' puts.
- 6 Picket nodes and 6 OSDs of Ceph 16.2.15 run alternately on the same 12 cores, with three copies
  and real syncs. Picket has its defaults on loopback (authentication and checksums, no TLS), and its
  client cache is off. [benchmarking.md](../../docs/benchmarking.md#comparing-with-ceph) defines the cases.
- The objects of the comparison fit in memory. Runs last 5 s after 2 s of warm-up.
- Every body is verified, and one key in 16 is checked for linearizability. No run had an error or a
  wrong result.

## Beside Ceph (T9, T10)

    tools/compare_ceph.py --runs 3 --duration 5

Each cell is the median of three runs, with the worst in parentheses. Except in the open loop, the
latencies are those of a saturated system, with 64 to 1,024 requests in flight.

| Case | System | ops/s | Server CPU µs/op | GET p99 ms | PUT p99 ms |
| --- | --- | --- | --- | --- | --- |
| 4 KiB, Zipf | Picket | 420,730 (412,486) | 16.6 (16.7) | 9.0 (10.0) | 11.8 (15.4) |
| | Ceph | 19,682 (19,646) | 412 (413) | 451 (557) | 442 (516) |
| 4 KiB, uniform | Picket | 473,663 (437,108) | 15.7 (16.9) | 5.0 (5.5) | 14.1 (16.1) |
| | Ceph | 38,193 (34,777) | 268 (277) | 125 (143) | 172 (201) |
| 4 KiB, open loop | Picket | 205,007 (204,714) | 32.9 (33.0) | 2.1 (2.3) | 6.3 (7.0) |
| 4 KiB, only writes | Picket | 98,553 (90,958) | 84 (92) | | 38.9 (48.1) |
| | Ceph | 11,279 (11,233) | 927 (964) | | 246 (250) |
| 64 KiB mix | Picket | 61,763 (27,410) | 88 (92) | 18.9 (42.0) | 35.8 (51.2) |
| | Ceph | 13,606 (11,746) | 532 (569) | 213 (279) | 217 (287) |
| 1 MiB mix | Picket | 2,732 (2,398) | 931 (1,026) | 193 (279) | 319 (369) |
| | Ceph | 3,066 (2,942) | 2,123 (2,225) | 168 (176) | 164 (188) |

That table is of release 0.1.0. In four alternating runs of 6 s on an idle VM of the same kind, 0.2.0
(`5dd4934`) is slower in the median, for a cause that is not known:

| Median (range) | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| 4 KiB, Zipf: thousands of ops/s | 432 (377 to 465) | 381 (376 to 414) |
| Its server CPU, µs/op | 16.1 (15.1 to 18.3) | 18.1 (16.8 to 18.4) |
| 4 KiB, open loop: PUT p99, ms | 6.2 (5.5 to 7.6) | 6.8 (6.0 to 12.0) |

The open loop's p99 depends on the host: while it was withholding CPU time from the VM, experimental
builds measured PUT p99s of 9 to 40 ms.

### 1 MiB objects

The 1 MiB rows above predate the store's extents. With them, three runs of 5 s on 6 nodes and 12 cores
served 5,231, 4,702 and 3,913 ops/s, which was 80%, 87% and 88% of what `fio` got from the disk.

With TLS on tmpfs, a 1 MiB GET costs the servers 1.0 ms of CPU and a PUT 7.6 to 8.2 ms. Both **miss** their
targets of 0.5 and 2 ms. AES-GCM in OpenSSL 3.0 alone takes 0.37 and 1.85 ms.

## Thumbnails beside originals

    picket bench --workload cinderlane-media --rate 1026 --clients 6

Three nodes on one core each, with TLS and the data on tmpfs, at 342 requests a second and node with a mean
size of 1.2 MB. The cores are 80% busy. Four runs of 12 to 15 s on a shared machine, in ms:

| The thumbnails' p99.9 | GET | PUT |
| --- | --- | --- |
| Alone | 3.3, 2.5, 3.5, 3.8 | 5.1, 2.7, 5.1, 4.1 |
| Beside the originals | 5.1, 6.1, 6.1, 59 | 8.8, 8.4, 10.0, 59 |

The target is twice the latency alone. Two runs **miss** it, and on an idle machine, where thumbnails alone
take 1 to 2 ms, every run does. With six nodes on one disk, their p99.9 is 10 to 18 ms for a GET and 26 to
52 ms for a PUT.

## Other paths

    tools/time_paths.py

One run at commit `636ab4b`, 6 nodes on 12 cores, 3 s for each load. Latencies are p50 / p99 in ms, and a mix has 88% reads.

| Object size | One request at a time: GET | PUT | Saturated mix: ops/s | GET | PUT |
| --- | --- | --- | --- | --- | --- |
| 1 KiB | 0.12 / 0.21 | 0.62 / 0.99 | 530,663 | 1.1 / 6.3 | 3.6 / 7.9 |
| 16 KiB | 0.12 / 0.21 | 0.72 / 1.05 | 190,798 | 1.8 / 20 | 11 / 24 |
| 256 KiB | 0.25 / 1.47 | 1.44 / 3.39 | 10,045 | 1.1 / 27 | 19 / 37 |
| 4 MiB | 1.98 / 4.74 | 11.8 / 18.8 | 838 | 12 / 147 | 88 / 180 |

| Path | Result |
| --- | --- |
| 4 KiB mix with uniform keys, without and with TLS | 434,007 and 305,778 ops/s |
| Cold 4 KiB reads (no object cache, no page cache) | 112,685 ops/s, 8.1 / 23.6 |
| Half puts, half deletes | 130,849 ops/s, 7.6 / 16.4 |
| 4 KiB ranges of a 4 MiB object, 10,000 a second | 0.23 / 2.5 |
| A page of 1,000 keys out of 1 million, 50 a second | 6.5 / 8.5 |
| `picket list` of 1 million keys | 5.7 s |
| `picket stat`, with process start and handshakes | 16 ms |
| Restart of a killed node with 500,000 replicas, until every group is clean | 0.9 s |
| Refill of a wiped node with 500,000 replicas of 1 KiB | 9.0 s |

## Roofline

The work of all servers for one 4 KiB operation:

| | GET, cached | PUT |
| --- | --- | --- |
| Messages | 2 | 6: the request, two appends, two acknowledgements, the reply |
| Socket system calls, unbatched | 3: `epoll_wait`, a read, a write | 15: `epoll_wait` and a read for each of five received messages, and five writes |
| Copies of the body | 1, into the socket | 11: on each replica out of the socket, into its own buffer and into the aligned write; two into the backups' sockets |
| Checksums of the body | none; the client verifies the stored one | 3 |
| Synced writes | none | 3 in parallel, of which 2 are awaited |
| Index operations | none; a cold GET has one lookup and one body read | on each replica, a batched update off the loop, and a lookup unless the row is cached |

Under load, one socket write carries all of an iteration's messages for its connection (0.3 writes for
each operation of the mix), and one synced write carries the entries of many groups.

| Unit cost, from microbenchmarks | |
| --- | --- |
| A request and its 4 KiB reply over loopback TCP | 2.3 µs of CPU batched; 7 µs unbatched; 48 µs with a wake-up |
| xxh3 of 4 KiB | 0.12 µs |
| A synced `O_DIRECT` write | 150 µs of latency; 31 µs of CPU at depth 16 |
| One replica's append and index update, fully batched | 14 µs of CPU; this is Picket's store, not a hardware limit |
| TCP round trip across cores | 98 µs |
| Random 4 KiB disk reads | 111,000 a second |

| | Lower bound | Measured | Ratio |
| --- | --- | --- | --- |
| CPU of a PUT | 3 × 2.3 + 3 × 14 = 49 µs | 84 µs | 1.7 |
| CPU of the Zipf mix | 0.88 × 2.3 + 0.12 × 49 = 7.9 µs | 16.6 µs | 2.1 |
| Latency of a lone 1 KiB GET | one round trip, 98 µs | 120 µs | 1.2 |
| Latency of a lone 1 KiB PUT | two round trips and a sync, 346 µs | 620 µs | 1.8 |
| Time for each cold read | 1/111,000 s | 1/112,685 s | 1.0 |
| Time for each byte written in the 1 MiB mix | that of `fio` | | 1.8 |

The latencies and the cold reads are from `636ab4b`, and the rest from `ebf7a3e`.

Only the Zipf mix is above twice its bound (15.6 to 18.4 µs on six fresh clusters without Ceph). The bound
assumes full batches, but a node's requests are spread over many connections. In a profile, the kernel
is 45% of the CPU, and sending alone is 22 to 27%. The index threads are 10 to 12%. The rest is flat:
apart from the allocator (5%) and `memcpy` (3%), no function of Picket reaches 3%.
