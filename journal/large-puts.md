# Why the 1 MiB mix used half of the disk

## Problem

The 1 MiB mix had 0.9 times Ceph's rate, and a PUT p99 of 786 ms. All figures are from otherwise idle 32-vCPU VMs with ext4 on one virtio disk: six nodes
on 12 cores, 500 objects, 64 calls in flight, and runs of 6 to 10 s unless stated. Runs whose VM lost over three cores to its host are omitted.

## Where the time went

| Measure, before the changes | Value |
| --- | --- |
| Requests a second; PUT median and p99 | 2,300; 150 to 200 ms, and 480 to 610 |
| The nodes' CPU | 2.7 of 12 cores |
| The device | 99% busy, with 26 requests queued, at 850 MiB/s |
| Bytes written for each byte of the three copies | 1.02. Compaction was 3% of the writes. |
| Discards; reads | None; 45 MiB/s |
| An extent's write, and then its record's | 27 and 25 ms. The rest of a put waits for one of its node's four writes. |
| Files, for 1.5 GB of live bodies | 10.8 GB |

So it was not CPU, copies, hashing, zero fill, erasure or write amplification. The disk was simply slower for Picket than for `fio`.

## The limit depends on the size of the files

| Files that `fio` overwrites with synced writes of 1 MiB | 3 GB | 6 GB | 9 GB | 12 GB | 18 GB |
| --- | --- | --- | --- | --- | --- |
| MiB/s | 1,510 to 2,290 | 2,208 | 1,158 to 2,070 | 1,797 | 441 |

Omitting the syncs changes nothing. The inference is that the VM's host caches writes, and throttles them to about 450 MiB/s once too many distinct
blocks are dirty. The reference of `compare_ceph.py` has 3 GB, and so measures that cache. Picket kept up to 1 GiB of garbage, 256 MiB of dead segments and
768 MiB of spares on each node. The throttle also depends on what ran before, so runs with large files fall near either 450 or 1,000 MiB/s.

At 2,250 MiB/s the mix's limit is 6,250 requests a second, because a request writes 0.36 MiB. With large files it is about 1,250.

## Options

The first two tables were measured through settings, with `store_checkpoint_bytes` standing for the release of dead segments.

| Garbage, release (MiB), with shared writes | Files, GB | Moved, MiB/s | Requests a second | PUT p99, ms |
| --- | --- | --- | --- | --- |
| 1,024, 256 | 10.7 | 16 | 1,679, 1,767, 1,882 | 467 to 606 |
| 1,024, 64 | 9.9 | 28 | 2,507 | 459 |
| 640, 64 | 7.9 | 140 | 4,358 | 279 |
| 512, 64 | 7.1 | 189 | 4,319 | 152 |
| 384, 256 | 8.4 | 265 | 4,215 | 238 |
| **384, 64** | 6.7 | 350 | 5,222, 5,344, 5,422 | 117 to 152 |

| At 384 and 64 | Requests a second | PUT p99, ms |
| --- | --- | --- |
| **One write for each body** | 4,969, 4,923, 4,593 | 193, 201, 225 |
| The same, with buffers in huge pages | 4,878, 4,721, 4,974 | 205, 295, 188 |
| Queued bodies share a write of up to 2 MiB | 5,234, 4,770, 4,741 | 152, 217, 201 |
| Of up to 4 MiB | 5,279, 5,281, 5,281, 5,312 | 125, 123, 119, 254 |
| The same, with two writes in flight, and with one | 5,657; 5,310 | 135; 176 |

**Smaller files** are nearly the whole gain. They cost 15% more writes and 10% of reads, on a store of under about 4 GiB that is overwritten quickly.
A disk without such a cache pays that and gains only the space.

**Only large bodies get the smaller allowance.** At first all did. The 64 KiB mix gained, but the 4 KiB mix fell from 348,000 to 359,000 requests a second
to 322,000 to 328,000, because it moved ten times as much. The allowance now follows the share of large bodies in the recent writes.

**Shared writes** add 7%, and shorten the tail, probably because the node with the hot keys gets a larger share of the disk. They cost reads on a
saturated disk: with 3,000 objects and uniform keys, the GET p99 is 102 to 119 ms instead of 39 to 48. Ceph's was 139 with 4,000 objects. With 2 MiB it is still 84.
They were **removed again**: most requests of a photo service are uncached gets, whose tail counts for more than 7% in a mix that fits in memory. Commit 41fd96bf has them.

**Huge pages were a wrong guess.** The virtio queue has 256 descriptors and no indirect ones, so a body in scattered pages fills it, and a block trace showed
up to a thousand requeues a second. An arena of transparent huge pages removed those, and gained no rate for writes or for uncached reads. It was not kept.

## Results

Without shared writes, three alternating runs of 30 s gave 4,129, 3,227 and 2,728 requests a second, and release 0.5.0 gave 2,361, 2,449 and 2,647 ([results](../docs/results.md#writes-and-large-objects)).
The rest of this entry was measured with shared writes, and was not repeated.

Three such runs gave a median of 4,351, against 2,139 for release 0.5.0 and 1,590 for Ceph.
That Ceph had half of its earlier rate, probably because the throttle affects it too. A further run of Picket directly afterwards had only 2,156, with 6.6 GB of files.

| Cases that were not tuned: requests a second, PUT p99 in ms | Before | After | Ceph |
| --- | --- | --- | --- |
| 300 KiB, 2,000 objects | 5,058, 516 | 15,219, 78 | 7,179, 193 |
| 1 MiB through S3, 200 objects (with shared writes of 2 MiB) | 3,452, 160 | 3,555, 56 | |
| 8 MiB, 64 objects | 156, 2,820 | 124, 2,560 | 235, 1,280 |
| 1 MiB, 3,000 objects, uniform keys; three runs | 1,323 to 2,576 | 964 to 1,024 | 1,190 with 4,000 objects |
| `cinderlane-media`, 128 calls in flight | 889, 6,420 | 843, 6,680 | |
| The same at 1,026 a second: thumbnails' p99.9 of GET and PUT; three runs | 2.0 to 2.6, 8.9 to 12 | 2.3 to 2.7, 9.5 to 15 | |
| `picket put` of 300 KiB, 8 MiB and 256 MiB, in ms; before is 0.5.0 | 26, 66, 508 | 31, 64, 542 | |

## What stands in the way

The 8 MiB, uniform and media cases have 12 to 19 GB of files, and write at the throttled rate of `fio`. **Large data sets therefore gain nothing.**
The uniform case was slower in all three pairs. Later runs with either number of writes in flight ranged from 752 to 2,284 without shared writes and from 978 to 1,578
with them, so the throttle's state may explain that, but a real loss is not excluded. A disk with a steady rate would decide it.

On a saturated disk, a thumbnail's put waits for an original of its own group, with a p99 of 1.3 to 1.6 s. Writing bodies ahead of their entries,
as on hard disks, should remove that. It was not tried.
