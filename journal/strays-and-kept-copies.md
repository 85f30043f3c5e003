# Erasing strays, and what protects a copy

## Problem

A node erased a replica as soon as no list of its group named the node and the members were up. A disk that
was declared lost left every list at once. When it returned after another member's disk had failed, it erased
the only copies of 39 of 40 photos. Eight repeats of `node lost` pushed a kept copy's loss out of the map, and
a rebuild from a backup hid every newer bucket.

## The paths that erase

| Path | Against the rule |
| --- | --- |
| A stray's table | Wrong in three ways: retired disks were no former members; a node that left a complete group could return after its members had lost bodies; and the 16th former member evicted the first. |
| A snapshot, a truncated log | They drop only what committed entries replaced, or ask `allow_overwrite()`. One hole: after `accept-loss` of a wrong index, an intact copy with an equal or shorter log was not kept. Such a choice now also records a loss at version 0. |
| A loss record | Evicted after 8, and absent from an older backup. |
| A disk's record at the monitors | Evicted after 8 incarnations, which each repeat of `node lost` and each boot without the disk used up. The disk then returned as a stranger, and counted as damaged. |
| The reclaimer | Deletes by committed entries. It aborts the uploads of a bucket that the map lacks, so a hidden bucket lost those too. |

## Options for strays

| Option | Verdict |
| --- | --- |
| Only keep retired disks as former members | Fixes the reported case, and neither of the other two. Dead disks also fill the list, and a list with 10 entries stopped all moves of its group. |
| Erase only on seeing one's own removal from the list | A node that was cut off sees an old removal as new. |
| Strays ask the members | A second protocol for what the leader already knows. |
| The leader releases a reported stray while three members are complete | Chosen, together with the first, which also protects nodes of 0.2.0 during an upgrade. The list now only says whom to ask, so its limit no longer has to block moves. |

An erasure now comes one report later. Under a leader of 0.2.0, strays wait. A member whose disk fails
within the age of the primary's last report is not seen; the other two are still complete.

## Options for losses

Merging the two oldest into one keeps a superset, but `discard-copies` for a later copy would then release an
earlier one. A refusal at a limit would block a group for good. Only a command that changes something adds a
loss, so the list is simply not bounded.

A rebuild cannot know the losses after its backup. Storing them on each disk is exact, but needs a new record
in the store. A loss that covers everything before the newest interval would keep every copy that returns
later. The rebuild protects just the older copies that it sees. One that merely lags and needs a snapshot is
then kept too, until an operator discards it.

## Options for buckets

| Option | Verdict |
| --- | --- |
| Nodes store the names | A sync on every node for each new bucket, and existing disks lack them. |
| A record with the name in each bucket | Existing buckets lack it, and an empty bucket would hold a record. |
| Refuse the rebuild until the operator names each bucket | One forgotten name keeps the cluster down. |
| Booting nodes list the ids, and a command restores the name | Chosen. An id holds 24 bits of its name's hash, which checks the name. Nodes list only after 0.5 s without an answer, so an ordinary boot pays nothing. |

## Seeds

The seeds damaged one disk at a time, and counted a wrongly declared node as that disk, so none could reach
the reported case. A new fault scripts it among the others, with one real loss. With `erase_needed_stray`,
seed 9 was the first to fail.
