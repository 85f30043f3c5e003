# A rebuild gave newer nodes the weight 1

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A node with four times the capacity had joined after the backup. After a rebuild, half of its data moved to smaller nodes.
- **Cause:** The rebuild took the boot request's default weight as a configured one.
- **Fix:** A node that the map lacks, and that has no configured weight, follows its capacity from its boot on.
- **Test:** `PlacementChange.RebuildKeepsTheCapacityWeightOfANewerNode`, which was an expected failure.
