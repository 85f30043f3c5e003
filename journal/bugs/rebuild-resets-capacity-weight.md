# Open: a rebuild gives a node that is newer than the backup the weight 1

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** A node with four times the capacity went from 40 replicas to 20. Restarts did not correct its weight.
- **Cause:** The rebuild takes the weight of the boot request, which is 1 without the setting, and records it as configured.
- **Possible fix, not tried:** Take the source of the weight from the node's attributes.
- **Expected failure:** `PlacementChange.KnownIssueRebuildKeepsTheCapacityWeightOfANewerNode`.
