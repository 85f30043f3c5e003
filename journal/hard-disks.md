# Hard disks

A node had one directory. On a hard disk, its log, index and thumbnails waited behind the seeks for photos. In a mixed cluster,
the monitors demoted the nodes with 25 ms syncs. No hard disk was available, so every figure here is from a device that serves
one request at a time, with 8 ms for a seek and 200 MB/s.

## Knowing what the second device holds

The body device can be empty, old or another node's while the index is current, and the reverse.

| Option | Cost | Verdict |
| --- | --- | --- |
| A position in both directories, written with each body | A second seek for each put | Rejected |
| That position, written periodically | A copy restored within the period passes | Rejected |
| Reading each body's header at a start | 3.4 million seeks, or 7.6 hours, for 15 TB | Rejected |
| Files that only grow, with their salts and ends in the index | One listing at a start | Chosen (S30) |

So these files are never recycled, and their space is allocated without changing their size. Only a hole changes a file without changing its length. An old index
beside a newer body directory would then name bodies that are zeros. Hence the token, which changes in both directories before each sweep.

A lost body keeps its location. The likeliest cause of an empty directory is a disk that is not mounted, and that disk may return with the last copy.
Recovery therefore reads the location again before it asks a peer.

The log learned of a commit only with the group's next entry. After a lost body device, every idle group thus ended with an uncommitted entry without a body, and was
rolled back. `RECORD_COMMIT` narrows that to the last tick.

## The files of another data directory

A node with an empty `data_dir` cannot tell a dead SSD from one that is not mounted. The first rule kept the unknown files while the node had no table, or a rolled-back one.
A test with nine nodes refuted it: an inactive group has no table, so three such nodes filled their other groups, and erased the last copies of their common one.

| Option | Verdict |
| --- | --- |
| Keep the files until an operator empties the directory | Rejected: a disk that is 75% full cannot be refilled, and the erasure deadline passes. |
| Keep them while the map names a retired incarnation of the node | Rejected: the map drops retired holders at once, and never names strays. |
| Wait for three complete members, as for a stray | Rejected for space: with three nodes, the third needs that space. |
| The monitors check every group, and answer each report | Chosen (S32) |

The check covers 4,096 groups for each report of a node that has such files. Its cost is that one unavailable body anywhere stops a refill that needs the space.
A release is revoked only after 3 s of failed checks, because a node without space refuses puts. That is safe: each boot starts without a release, so the last members to lose their SSDs get none.

An old copy of `data_dir` had the same fault within one file: a sweep took the bodies beyond the known end for dead.

## The first start after a move

Directly after a move, neither directory names the other. An operator who swaps two disks of a host would make both nodes refill.
The first rule refused a directory without `body-state` if it held a body, and the index knew none of its files.
Two of 55,000 seeds refuted it: the node had lost its index just before the move, so all its files were orphans.

That was the rule's second false refusal, so `directory_pairs_test.cc` now starts a store on every pair of states, for nine histories.
It found these faults.

| Pair | Fault | Now |
| --- | --- | --- |
| Only orphans or dead files. A copy from before `body-state` existed. A damaged `body-state`. | Refused | Starts |
| Another node's files, after a crash | Accepted, because the log names a file by its id alone, and all nodes count from the same id | Refused |
| A `data_dir` from before the move, beside later files | The later bodies of a file that was open counted as dead, and were erased | Kept until the monitors' release |

An unknown file proves nothing. The start now refuses only a contradiction: a file with a known id and another salt, or another first body than the log names.
Without any check, S32 would still keep the bodies, but the swap would cost two refills of 42 hours. So the check stays.

An equal first body proves nothing either, because replicas have equal bodies. A node whose index has no salt yet can therefore [accept a replica's files](bugs/moved-files-of-a-replica.md).

Two more limits remain. Foreign files whose ids the index does not have become orphans. And until the first token is stored, only lengths are evidence:
a moved file has had its full length from the start, so the first start [reads the last body of each](bugs/move-with-an-older-copy.md).
Reading every body at the move would also find a gap in the middle of a file, for 21 hours as an incomplete copy.

## One operation for a photo

The header with the block checksums precedes the body, so a range read took two seeks.

| Option | Cost | Verdict |
| --- | --- | --- |
| The checksums in the index row | Up to 1 KiB more in each photo's row | Rejected |
| A checksum beside each block | Another format, and a copy of each body to remove them | Rejected |
| One read from the header to the range's end | 5 ms for each MB before the range | Chosen |

The store gives the device one request at a time, so that clients overtake background work. That gives up the drive's own reordering, which the simulated device does not have.
A real disk may do better with a deeper queue. Queued appends to one file share a write of up to 8 MiB, which a refill needs to exceed half of the sequential rate.

What the queue does in an overload is in [its own entry](hard-disk-overload.md).

## Thumbnails

A second device was not enough. A thumbnail still waited for a photo in two places.

- **The group's log.** Entries commit in order, so a thumbnail behind a photo waited for that photo's seek and queue. The members now write a photo before it gets its version, and
  its entry takes the finished extent. A refused write leaves a dead extent, so at most 64 MiB are written ahead.
- **The client's window.** A read that waited for the disk looked like a queue in the node, and was hedged, which cost a second seek. The node now announces the body and its expected delay before the read.

A release build on an otherwise unused machine still misses twice the p99.9 alone, which is 1 to 2 ms for GET. The first guess, that other work had caused the miss, was wrong.
To locate the rest, a second process sent 300 thumbnail requests a second to three nodes, in runs of 40 s. These are p99.9s in ms, beside originals:

| Device | GET from the photos' clients | GET from the second process | PUT from the photos' clients | PUT from the second process |
| --- | --- | --- | --- | --- |
| Simulated, two runs | 3.1, 4.0 | 2.2, 2.9 | 4.1, 4.5 | 2.4, 3.2 |
| None, one run | 2.4 | 2.4 | 3.6 | 3.7 |

The second process is no slower with the device. With it, sharing a client costs about 1 ms. The rest matches the [miss without a body directory](bulk-threads.md).
Neither part was traced to a line, and nothing was changed.

## Erasure in place

Compaction rewrites a whole file for one dead body. Deleting 0.5% of the originals would rewrite about 75% of a node within the erasure deadline.

A list of dead extents would need an entry from every path that drops a row, and one wrong entry destroys a body. A sweep instead derives the holes from the rows that exist,
in one snapshot of all tables (S31). It costs one scan of the index on the SSD for 256 files, and no read of the hard disk. An open snapshot needs no wait, because it reads no body.

## Slow disks

A busy hard disk has a long queue by design, and a large body takes long by its size. The reported latency therefore leaves out the queue and the transfer.
An idle device is read every 2 s, so that a hang is noticed without requests.
