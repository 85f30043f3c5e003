# Traces of destroyed versions

Two commands guessed wrongly, and exited with 0, because a destroyed version left nothing behind. `restore --delete-newer` deleted a key whose object at
`--time` was gone. The return after a failover copied an unsent upload to a key that the second site had purged. Both only need to know that they cannot know.

| Option | Result, by reasoning unless it says otherwise |
| --- | --- |
| Name every key that has no version | Each return with one unsent upload fails, and `--delete-newer` never acts. Operators would always pass the override. |
| Each row names its predecessor | It covers a destroyed noncurrent version, but not a purge, which leaves no row. |
| One value for each group, in the primary's memory | Every change of primary forgets it, and failovers last days. |
| One value for each group, carried by each log entry | It is durable, but one removal in any bucket puts all of the group's keys in doubt. |
| A row for each key | It is exact, but grows for ever, and a purged key's hash stays. |
| A row for each bucket and group | A split leaves one child without it, and a bucket's deletion must remove it. |
| **A row for each slot of the hash, for all buckets** | Chosen. A slot is the range of the smallest group that splits can make, so the row is always in its key's group. There are 2^18 to 2^19 slots, and no row is ever deleted. |

A row has two values: the last entry that left a key without versions, and the latest time at which a destroyed object may have been current.
The time of the removal would not do for the second: a rule for noncurrent versions destroys objects all day, and would soon mark every slot.
The primary takes the time of the key's newest version, which its lookup has already read. A key that is rewritten daily still marks its slot.

A write with the id `null` destroys its predecessor too, but a trace for it would slow ordinary puts. The restore sees that such a version is newer than `--time`, and names the key.

## Costs

These are counted, not measured. Destroying an object reads and writes one more index row, of about 70 bytes. Puts, reads and deletes without an id are unchanged.
`--delete-newer` makes one more request for each key that it deletes.
After n removals, an unrelated key is named with a probability of about n / 2^18 at most. The keys of one partition share eight slots.

## What stays unknown

Removals below feature version 6, and a delete from before the bucket had versioning, leave no trace. A restore to such a time can still add a marker, which destroys nothing.
The return is not affected, because its failover point records both conditions.
