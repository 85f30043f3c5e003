# Bulk threads, and large bodies off the loops

## Problem

One thread encrypted and copied all of a node's large bodies, so a node served 1.1 GiB/s with TLS whatever its
cores, and a 25 Gbit/s link carries 2.9. Beside originals, much of the thumbnails' tail was in their own client,
whose loop also ran the load generator's hashing and the library's checksums.

All figures are from `tools/measure_bulk.py` (three nodes, TLS, tmpfs, 1 MiB objects) on a 32-vCPU AMD EPYC VM that
ran nothing else, in alternating runs against 622862f, unless stated otherwise.

## Roofline

| For a GiB | Read | Put, on each of three nodes |
| --- | --- | --- |
| AES in OpenSSL 3.0, at 2.9 to 3.7 GB/s | 0.29 to 0.37 s | 0.48 to 0.62 s (five passes in all) |
| Measured CPU | 1.1 s | 2.7 s |
| Share in a profile on a busy machine | kernel 46%, AES 32%, copies 14% | kernel 47%, AES 23%, copies 9%, XXH3 8% |
| Bound of the cores | 4.5 GiB/s with five threads | 2.2 GiB/s with six cores |
| Reached | 3.95 to 4.7 | 1.13 to 1.26 |

Picket's own code is 4% of a read and 8% of a put, so the CPU for each byte can hardly fall without kernel TLS or a
faster AES. Reads reach the bound of their threads. Puts use 3.5 of six cores. Their limit was not isolated: the loop
has 23% of the samples, or 0.8 of a core, and tmpfs copies into a file on one worker at a time.

## Each change's own gain

Three runs of 5 s, in GiB/s:

| Build | Cached reads | Puts |
| --- | --- | --- |
| 622862f | 1.19, 1.19, 1.09 | 0.68, 0.76, 0.75 |
| Everything, with `net_bulk_threads=1` | | 0.79, 0.66, 0.64 |
| Everything (five threads) | 4.71, 4.14, 3.95 | 1.13, 1.23, 1.26 |
| The same, with received bodies hashed on the loop | | 1.27, 1.32, 0.89 |
| The same, with the store's hashing off the loop from 256 KiB, not 1 MiB (not kept) | | 1.30, 1.22, 1.26 |

So the threads are the whole gain in throughput. They cost CPU: 1.1 to 1.3 s for a GiB of reads against 0.9 to 1.0,
and 7.7 to 8.9 s for a GiB of puts against 5.9 to 7.0 with one thread. Hashing on the bulk thread gains no measurable
rate. It is kept because it removes up to 250 µs from the loop for each body. Reads that miss the node's cache
reached 3.49, 3.51 and 3.89.

Thumbnails beside originals, from the same clients, two cores for each node, three runs of 15 s, in ms:

| Build | GET p99 | GET p99.9 | PUT p99 | PUT p99.9 |
| --- | --- | --- | --- | --- |
| Alone, all nine runs | | 0.7 to 1.5 | | 1.2 to 5.0 |
| 622862f | 4.2, 3.0, 2.9 | 29.7, 4.5, 5.5 | 7.8, 3.8, 3.7 | 21, 5.5, 5.1 |
| With only the load generator's change | 2.1, 2.6, 1.8 | 3.5, 4.4, 2.8 | 3.0, 4.2, 2.3 | 4.2, 6.7, 3.8 |
| With the library's and the nodes' changes too | 1.7, 1.5, 1.4 | 3.3, 3.5, 2.9 | 3.1, 3.1, 2.9 | 5.1, 7.0, 7.6 |

The library's changes lower the GET p99, and no p99.9. A PUT p99.9 of 15 s rests on one or two requests. **The target,
twice the p99.9 alone, is still missed for GET**, by about 1.5 ms. The guess is that the node's loop waits for a core
on which a kernel worker copies 4 MiB to or from tmpfs. The runs that would have tested it, with
`disk_bulk_step_bytes=262144`, fell in the period below and show nothing.

## Runs of 30 s

From the end of the first round on, the VM's host withheld CPU time: the vCPUs waited 97 to 2,119 s in a run, and
the CPU for each GiB doubled in both builds. Only the first figure of each cell describes Picket. The runs of 622862f
lasted 8 to 15 s, except for the library's thumbnails.

| | 622862f | 6d7b079 |
| --- | --- | --- |
| Library: reads, GiB/s | 1.13; 0.51, 0.54 | 4.64; 1.63, 2.03 |
| Uncached reads | | 3.88; 1.44, 1.60 |
| Puts | 0.66; 0.31, 0.28 | 1.26; 0.54, 0.59 |
| Thumbnail GET p99.9, ms (alone) | 13.6 (1.5); 115 (6.8), 50 (4.0) | 3.1 (1.0); 20 (4.7), 26 (3.8) |
| Thumbnail PUT p99.9 | 22 (1.6); 168 (9.0), 92 (8.7) | 4.9 (2.7); 32 (6.7), 48 (7.3) |
| Its errors | 0; 1,378, 450 | 0; 500, 302 |
| S3: reads | 1.22; 0.50, 0.61 | 3.99; 1.61, 1.57 |
| Puts | 0.69; 0.33, 0.29 | 1.16; 0.33, 0.57 |
| Thumbnail GET p99.9 | 6.3 (1.3); 3,662, 1,292 | 5.4 (1.4); 7,733, 2,753 |
| Thumbnail PUT p99.9 | 7.3 (2.8); 3,653, 1,278 | 5.6 (2.2); 7,733, 2,753 |
| Its errors | 0; 0, 0 | 0; 29, 2 |

In the later rounds the originals exceeded the nodes' capacity. Through the library, originals failed and thumbnails
stayed below 50 ms. Through S3 the thumbnails waited for seconds, probably for one of the load generator's 64
connections; that queue grows with the length of the run. One core for each node has no undisturbed run.

## OpenSSL 3.5

On the development machine, which was busy, `openssl speed` gave 11.6 GB/s for AES-128-GCM against 2.9. One program
with either library, alternating for 4 s each, used 0.78, 0.66 and 0.62 CPU-seconds for a GiB of reads, against 1.04,
0.89 and 0.97. On the VM above, a build against 3.5 ran correctly and gained nothing (1.09 against 1.12, one run, just
as the disturbance began); whether that CPU has VAES was not recorded.

Two attempts measured the wrong library. The program's RPATH named only its own directory, so a build with
`OPENSSL_ROOT_DIR` loaded the system's `libcrypto.so.3`. It now includes the link path. CMake omits a directory
inside the checkout from that path, which spoiled the second attempt.

## Choices

| Question | Choice | Not chosen |
| --- | --- | --- |
| Which thread gets a connection | The one with the fewest. A thread starts only when every other has a connection, so one core means one thread, and no large bodies none. | Round robin, which closed connections unbalance. Moving connections by load: not needed for the targets. |
| Threads in a client | One, or `net_bulk_threads`. | As in a server: a gateway already has a client for each loop. |
| One pair of processes | One connection, so about 1.1 GiB/s. | Several would break the order of staged bodies. |
| How a checksum reaches the loop | In the deleter of the `Buffer`'s owner, so it follows the body through queues and caches. | A field, which enlarges every cached object. A parameter of `on_message`, which every queue would have to carry. |
