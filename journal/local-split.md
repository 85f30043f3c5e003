# The local split

## Problem

A group that splits in the map must become two replicas on each node, without losing an entry, a body or the trust in a disk. The design
was model-checked, but without bodies, log replay or compaction, and before the archive and witness reads existed.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What does a child start from? | The store's state, as after a restart. Or the parent's state in memory. | Memory. A restart forgets the applied entries, so a backup that is one entry behind would need a snapshot. |
| The archive | Drop it, copy its rows, or refer to them. | Refer: `GroupRow.inherited_archives`. Dropping it costs a snapshot for each child of a member that is down. A copy doubles up to 250,000 entries. |
| Entries that wait for space | A call that removes them, or a record that replaces them. | `RECORD_STOP_GROUP`. A call would miss the entries that are still queued behind a barrier, and the log would get a gap. |
| How does the replay know the ranges? | A record of the split, or the boot record. | The boot record. A learner of a child never splits, but applies entries of the sibling. The state file repeats it for an old index. |
| An index from before the split | Repeat the split in the replay, or roll the parent back. | Roll back, as for a lost snapshot install. It needs no second, blocking copy. The replay creates the overlapping group as usual and erases it at the end, so a parent's removal that a child's entry has overtaken is no damage. |
| Changes during the copy | Repeat the operations, or the resulting rows. | The rows. History rows and reclaim records then need no code. The child's row is looked up, because the scan may have omitted it. |
| A record after the switch, as after an install | | None. Until a child writes, the parent on an old disk is as good as both children. |
| A scan that omits rows | Find it at the switch only, or in advance too. | In advance too. A wrong stored count on all three members would otherwise roll back every child. |

The design retains the parent's table after a short scan, but nothing read it again. A child's snapshot now looks its keys up there
(`split_loses_omitted_bodies`), because an omitted row may have the last copy of its body.

## Measurements

One group on three nodes, with `tools/measure_split.py`. The pause is the longest request. These are single runs on a machine with a load of about 80
on 32 cores. [results.md](../docs/results.md#splitting-groups) has those of an idle machine.

| Rows | Copy | Pause | Largest RSS before, and during |
| --- | --- | --- | --- |
| 62,000 | After the stop | 617 ms | 94 and 107 MiB |
| 62,000 | In advance | 77 ms | 94 and 114 MiB |
| 1,000,000 | After the stop | 9.6 s | 546 and 610 MiB |
| 1,000,000 | In advance, right after the preload | 132 ms | 498 and 598 MiB |

Right after a preload, 62,000 rows paused for 158 ms. The group then still had 62,000 request ids, which both children copy.

## What went wrong

- **An outdated copy pinned bodies.** After an install replaced the parent's table, its copy lived until the next tick. Compaction found live bytes
  without a row, and gave the segments up. The random test passed, and only its log showed that. Removals now reach the copy too.
- **A copy's bodies count twice,** which hides garbage. A full node would have kept its copy, and the monitors would have waited for its space.
  It now discards the copy.
- **The model of versions failed in seed 21549.** One child committed the parent's last entry, and the child with its key dropped it. That is allowed, because
  nobody was answered. The model took the sibling's request record for the outcome.
- **A wrong guess:** the store needed no error for reads of a parent. The replica's lifetime token already fails them (`read_from_removed_replica`).

## Open

- On a full file system, a node that has missed a split [keeps that replica stopped](bugs/missed-split-on-full-disk.md) until there is space.
- A doubling on six nodes raised the p99 by 1.1 to 2.0 times, against 1.5. Each split takes two checkpoints, and the nodes shared one disk. That cause is a guess.
- Both children start with a cold object cache.
- The parent's rows are removed at full speed, as those of a group that has moved.
