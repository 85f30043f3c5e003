# Full disks, unreadable sectors and the segments of a lost index

## A body without space blocked the whole log

The log is one queue. A body that was admitted just before another program filled the file system stayed at
its head, and the deletes that would have freed space waited behind it. The free space that admission used was
only a figure from `statvfs`, up to 500 ms old.

| Option | Verdict |
| --- | --- |
| Admit a body only if allocated files can hold it | Not built. An idle node has 16 MiB allocated, so every burst would be refused or wait for file creations. A backup's refusal also leaves the entry in its primary's log. |
| Keep more spare segments | Not built. They are created one at a time with two syncs each, which is no faster than the writes that they should precede. |
| Delete a ballast file and create segments in its space | Not built. The other program takes the space first. |
| Exit, so that the restart forgets the entry | Not built. All three members would exit together. |
| Cancel the entry with a later one | Not built. It changes S4, for a case that the next row makes rare. |
| One file, four times the longest queue, renamed to a segment when needed | Chosen. One `fallocate` covers a burst, and a node that never queues has no such file. |
| Take the group's records back out of the log | Chosen too, for what that file does not cover. A committed entry then continues without its body (S5). |

What remains: if two members both lack space for the same uncommitted body, its group's later writes wait
until one of them has space. That needs a burst larger than any before it, within the milliseconds in which the
reserve file grows.

`store_reserve_bytes` rose from 64 to 160 MiB, because a node may queue 128 MiB (`write_queue_bytes`).

Two faults appeared only in the new tests:

- The reserve file was created for the first body of a burst, and did not grow again when that finished.
- A compaction pass that began before the disk filled took the last spare, could not finish, and so freed
  nothing. Deletes then had no space at all. A pass now ends once its remaining bodies do not fit. It can still
  happen if the remaining space is fragmented, and about one segment of deletes follows that frees no segment.

A wrong guess: that the store's rule alone would do for a full learner. It applied deletes at first, but the
bodies took its reserve, and in the simulator it ended with no writable byte. A learner therefore refuses
bodies once it has no available space.

## What could stop a start without holding needed data

| Cause | Now |
| --- | --- |
| An unreadable sector in a segment, the state file or a monitor's log | It reads as zeros, and the checksums decide whether that is damage. One change in the disk layer covers all readers. |
| An overwrite without space, after a reflink or sparse copy | It takes space from `.ballast`, and then waits. Unsharing the files at the start was not built: it needs their whole size. |
| A full file system under the marker | The server runs without one, after removing any older marker. |
| A temporary file that cannot be removed; a dangling link | Ignored. |
| A rename that needs a directory block | The dead segment is removed instead. |

More than 64 unreadable blocks in one read still stop the start. That is a failing device or cable, and
declaring its groups rolled back would not be undone by the next start. An unreadable index table does too.

## The segments of a lost index

They stayed until their space was needed, which on a large disk is never. Removing them on a timer alone could
erase the last copy of a body, if all three indexes were lost together. They now go once every group on the node
is whole, and no earlier than an eighth of `store_erase_time_ms` after that, so that `accept-loss` erases
nothing at once.

## Space levels

K51 to K58 all arise because the index needs space that the store does not own. While another program takes every freed byte, the journal only
grows, and no segment is recycled once it has overflowed. Deletes then used up the log, and after a restart no group could activate.

| Option | Verdict |
| --- | --- |
| RocksDB on a file system of the store's own, in allocated files | Not built. It would replace the journal and the overlay, but is a new format with its own crash safety, and released directories still need both. |
| Give dead or spare segments to the journal | Not built. A dead segment is released only by the checkpoint that does not fit. One spare would add 4 MiB to each file, which only moves the limit. |
| Store an uncommitted entry's cancellation (K51) | Not built, as above. |
| Each store reports a level, and the primaries and monitors act on it | Chosen. Every reserve is finite, so deletes stop while reads and restarts still have space. |

The levels reuse the refusal at the primary, the handover from a hung disk and the mark-out of a full node. A refusal needs a quorum at that level, so
one full member delays nothing. It can then overflow and fall behind, as if it were down.

What the tests corrected:

- The level follows the index's batches, which lagged by up to 1 s. The log could fill in that time. On a full file system, a batch now covers at most an eighth of a segment.
- The levels alone do not end K58. One batch can add 2,048 reclaim records of 6 KB, and removing them can take more log than there is. The records had to shrink.
- With one reusable file, the first checkpoint came when the head was closed, and its failure left no log at all. One is now taken when half of that file is left.

The simulator's index models the journal's size with the production estimate. Seeds with small disks end with `check_full_disk_recovery`. It found
[two more ways to lose the last spare](bugs/compaction-fills-last-spare.md), in 5 of the first 1,500 seeds.
