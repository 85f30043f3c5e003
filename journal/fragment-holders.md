# How a holder stores fragments and merges lists

## Problem

A node holds fragments of about three times as many groups as it has replicas, and is no member of them. It has no log of those
groups. It must still find a fragment, learn which ones it lacks, erase deleted ones in time, and never erase one because of a late or wrong message.

## Decisions

**A fragment is an ordinary row with a body, in a group with a reserved id.** Compaction, the scrub, the erase deadline, body directories and
`live_bytes` then need no code of their own. The cost was three guards: the reserved ids must not reach the arithmetic of splits, the scrub's
ancestors, or the object count.

**The checksum is part of the key.** The design keyed a row by hash and version, and left open what happens when a list and a stored row
disagree about the checksum. One answer lets a wrong index destroy a fragment, and the other blocks a repair. With the checksum in the key they are
two rows, and E4 decides about each.

**A merge runs on the index's write thread**, in steps of `store_index_batch_entries` keys. A scan on one thread and writes from the loop would race with
compaction, which moves the same rows. The object cache keeps no fragment row, so the merge need not update it. A member caches the assembled body instead.

**A store inserts a missing row, and then restores its body.** A new log record could create the row and be durable without a checkpoint. It was
not built: the base needs the checkpoint anyway, and such a record would also have to create the base during a replay.

**A query needs no checkpoint**, unless a merge of the table still waits for one. A listed row is durable before its base is, and the log holds the fragment.
So a poll of a table without missing rows reads nothing.

**A store creates a base of 0.** The node's report is made from the bases, so a fragment that no list ever names is still reported and released.

**`discard-copies` only resets marks.** The next agreed list or release erases the fragments. After `accept-loss` a group has one member, so its lists are
not agreed, and a marked row may be one that a wrong index omits. Erasing at once would bypass E4.

## What the design lacked

| Gap | Found by | Rule |
| --- | --- | --- |
| A late list from a lost history has a higher base than the holder, and omits a row whose deletion was lost | Reading | A list from before a loss is refused. |
| A release that a crash interrupts leaves the base and no missing row. If the move returns, the holder looks complete. | Reading | The base is flagged before the first row is removed. |
| A former holder merges a list without adding rows, and then looks complete | A review | It stores the list checksum 0. |
| `may_have_unrecorded_loss` never becomes false, so kept fragments could never be discarded | Reading | Nodes report their kept bases, and the monitors name them in a discard. |
| The monitors repeat a release and a discard in one message. The release took the group's one job each time, so the discard never ran. | 3 of 1,000 seeds | Discards go first. |

`holder_test` has a scenario for each rule, which runs with and without it.

## The cost of the checkpoints

Coding 880 MiB in 256 groups took 12.9 s on a busy machine, of which the first 5 s only listed empty groups. One node ran 59 rounds and 191 checkpoints.
RocksDB's flushes and compactions took 32% of the nodes' CPU samples, and ISA-L's kernel 1%. So the rate of a small cluster measures its rounds, not its bytes.

A merge that changes no row cannot skip its checkpoint. A row may be listed at bases 1 and 3 and absent at 2. If a power loss took the base back to 1, the late list 2
would erase a fragment that list 3 has counted. Only an empty list that changes nothing could skip it, which was not built because it would help only empty groups.
