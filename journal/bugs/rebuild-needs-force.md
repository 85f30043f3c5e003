# A rebuild needed `--force` although every node had called

- **Id:** K65, and the loosened test K90
- **Found by:** A model's random rebuilds across splits. Four of 399 were refused.
- **How it showed:** The power failed while a group's newest activation entry was on one disk. The rebuild said that the group might be on a node that the backup lacks.
- **Cause:** The same copies can mean that: three members were each replaced while down, and the rest then moved to newer nodes. No disk showed whether such nodes exist.
- **Fix:** A node stores the ids of all nodes of its map with its boot record, which precedes every entry of that map on its disk. A group moves to a node only after most of
  its members have stored that node. So if every node that any disk names has called, one newest copy suffices. Three copies are still required.
  If a disk is empty, was last written by release 0.5.0, or names a node that has since been removed, the earlier rule applies.
- **Tests:** `Rebuild.NeedsNoForceIfAnActivationEntryIsOnOneDisk`, which was the expected failure, and `LoneNewestCopyTest` with the weakened rule `rebuild_ignores_stored_nodes`.
  `RandomSplitRebuild` no longer repeats a refused rebuild with `force`.
- **Cost:** One bit for each node id in the boot record and the boot request, and one more boot record on every node whenever a node is removed.

## Considered

- The first version also wrote a record on every node whenever a node joined. A new node matters only to the members of its groups, whose peers change anyway.
  Those extra writes also shifted the simulator's executions, and five scenarios that depend on their seed's placement or timing failed.
- The lone disk's peers have all called. But a disk stores one list of peers for all of its groups, and the stale copies' peers have called too.
- The lone entry directly follows the other copies' last one. That also holds for a new member that went down just after its move.
- Store the members with each activation entry. Snapshots and checkpoints would have to carry them too.
