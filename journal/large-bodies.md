# Large bodies in the store

## Problem

The production mean is 1.2 MB, and every body went through the one log. It was copied once more on the loop,
a thumbnail's sync waited for every earlier original on the node, a range read loaded the whole body, and
large reads filled the page cache and the object cache. The 1 MiB mix got 55% of `fio`'s rate.

Cluster figures are from an idle 32-vCPU VM with ext4 on one virtio disk: 6 nodes on 12 cores, three
interleaved runs of 5 s. The third ran while the host withheld CPU time.

## Roofline

| Step | For each MiB |
| --- | --- |
| XXH3, plain: in the CPU's cache, and not | 67 and 281 µs |
| XXH3 with dispatch | 15 and 63 µs |
| `memcpy` | 23 and 69 µs |
| AES-128-GCM in OpenSSL 3.0 | 369 µs |
| Synced overwrite of the disk | 340 to 510 µs, for all nodes together |

An uncached GET with TLS on tmpfs needs one copy from the file, one hash, one encryption and one copy to the
socket: about 480 µs, or 2.0 GiB/s for a core, before any cost of TCP. A PUT over three replicas needs five
passes of AES, five socket copies, three file copies and six hashes: about 2.3 ms, or 2.3 CPU-seconds for a
GiB. So with this OpenSSL, the targets of 2 GiB/s and 2 CPU-seconds are at or beyond the bound.

Measured at a fixed, low rate, a GET took 1.0 to 1.5 ms of CPU and a PUT 7.6 to 9.8 ms. In a profile of the
GET, TLS and sockets were 78% and the file's copy 5%. Of the PUT, they were 52%, and the kernel's allocation
and filling of tmpfs pages 22%.

## Why the disk took 55% of fio's rate

The main cause was found later: the size of the files ([large-puts.md](large-puts.md)).

`fio` with 12 jobs of synced writes, in MiB/s:

| Pattern | Three runs |
| --- | --- |
| Overwrites of 1 MiB (the reference) | 2,981, 2,656, 2,675 |
| Overwrites of 1,028 KiB, the size of a frame | 3,029, 3,022, 2,552 |
| First writes to allocated blocks | 2,152, 2,272, 2,306 |
| Overwrites beside a third as many reads | 1,988, 2,108, 1,798 |
| Overwrites of 256 KiB | 2,065, 2,336, 2,186 |
| Overwrites of 4 MiB | 3,964, 4,109, 3,862 |

The earlier guess, a frame that just exceeds 1 MiB, was wrong. Three things are real. Reads take their bytes
from the same budget. First writes are a fifth slower. And each synced request has a fixed cost, so the rate
depends on the bytes in flight, and the log's four frames for each node had to complete in order. The last
is an inference from the gain below; it was not varied alone.

## Options

| Option | Verdict |
| --- | --- |
| Keep one log, and align the bodies in its frames | Saves the copy, but frames are durable in order, so thumbnails still wait. Not built. |
| A file for each body | Three syncs for each put, and 3 million files on a node. Not built. |
| Extent and log record in parallel | Saves one small sync, but recovery must read every recent extent, and cannot tell a torn one from damage. Not built. |
| The extent first, then the record | Chosen. |
| Block checksums in the index row | About 230 bytes for each original, 0.8 GB on a full node. They are in the extent's header instead, which is read in parallel. |

Entries of other groups overtake a waiting one. The store's position then counts durable records, and is no
longer a prefix of the calls; it still grows with each acknowledgement, which is all that the detection of a
rolled-back disk needs.

| | Bodies in the log | Extents (chosen) | Extents in steps of 256 KiB |
| --- | --- | --- | --- |
| 1 MiB mix, ops/s | 3,875, 3,690, 3,194 | 5,231, 4,702, 3,913 | 4,294, 4,977, 3,585 |
| Three copies of its puts, % of `fio` afterwards | 59, 68, 72 | 80, 87, 88 | 66, 92, 81 |
| `cinderlane-media`: thumbnail PUT p99, ms | 30, 33, 51 | 20, 18, 41 | 18, 11, 31 |
| The same, p99.9 | 45, 40, 71 | 28, 26, 52 | 28, 35, 93 |
| Thumbnail GET p99.9, ms | 14, 13, 26 | 10, 14, 18 | 15, 11, 22 |
| Server CPU for each request, ms | 2.2, 2.3, 2.7 | 2.1, 2.2, 2.6 | 2.4, 2.3, 2.8 |

The first column is the same build with `store_large_body_bytes` above every body. Direct reads, the
vectored write and the reordering were not timed separately. Alone, the thumbnails' p99.9 was 2.7 ms for PUT
and 0.9 ms for GET.

**Steps.** In `fio`, beside 800 MiB/s of 4 MiB transfers, small synced writes had a p99.9 of 2.7 ms (writes)
and 5.5 ms (reads); with 256 KiB and 128 KiB requests, 1.6 and 1.3 ms. That did not carry over to the
cluster's p99.9, and on a machine with no idle core each step's wake-ups cut the rate of 1 MiB puts to a third. So
`disk_bulk_step_bytes` was off, and is removed. b3d1e3b (0.4.0) has it.

**The cost.** A large put has two syncs in a row. With two in flight, on a machine with no idle core, one store
took 420 to 660 puts of 1 MiB a second, against 830 to 1,140 through the log.

## Not changed

- **Small objects' 3.1 device bytes for each byte.** The zero fill is what halves a small sync's latency
  ([disk-io.md](disk-io.md)), and frames of less than 4 KiB would let a torn write damage a synced one. In
  the media mix, thumbnails are 0.4% of the bytes.
- **The index thread on the loop's core.** Pinned to one core at 4,000 ops/s, the read p99.9 was 0.7 and 1.6 ms
  with batches of 2,048 entries, and 1.0 and 1.2 ms with 64. The scheduler hints already cover it.

## What it costs a healthy cluster

`a82a1c9` against `99acb99`, which also has the bulk lane, staging and the store's extents, so these are not this
change's own gains. Six nodes on 12 cores of an idle 32-vCPU AMD EPYC VM, tmpfs, TLS, client cache off. The median
of three alternating runs of 1.5 s, with one call at a time; GET and PUT p50 in ms.

| Path | 4 KiB | 1.2 MB | 8 MB |
| --- | --- | --- | --- |
| Library, before | 0.15, 0.42 | 0.73, 2.8 | 4.0, 17.9 |
| Library, after | 0.13, 0.38 | 0.73, 3.0 | 3.0, 13.8 |
| S3, before | 0.27, 0.56 | 1.4, 5.4 | 6.4, 33.8 |
| S3, after | 0.21, 0.51 | 1.3, 5.3 | 4.9, 27.7 |

| `picket get`, `picket put` (ms) | 4 KiB | 8 MiB | 1 GiB |
| --- | --- | --- | --- |
| Before | 24, 26 | 36, 57 | 387, 1,288 |
| After | 16, 20 | 27, 51 | 337, 1,041 |

At saturation, in thousands of requests a second: 4 KiB 468, 414, 380 before and 387, 379, 331 after; 64 KiB 64, 70,
74 and 72, 79, 65; 1 MiB 5.5, 5.2, 5.5 and 6.2, 6.3, 6.2.

The 4 KiB rate may have fallen by 8%. This change alone (`e297881` against `33aa2b6`, four simultaneous pairs on a
busy machine) does not show it: the nodes used 19.3 to 22.2 µs of CPU for each request before and 20.1 to 21.3 after,
and the client 6.2 to 7.2 and 6.8 to 7.2.
