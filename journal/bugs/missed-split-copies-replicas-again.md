# Open: a node that was out during a split copies its own replicas again

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Without any write in between, the returning node fetched 5.5 of its 9.5 MiB. Without the split, it fetched nothing.
- **Cause:** A node lists no replica that it has yet to split. The monitors plan on its first report, and find nothing to reuse.
- **Possible fix, not tried:** Wait with the plan until the node has no unsplit replica.
- **Expected failure:** `PlacementChange.KnownIssueNodeThatMissedASplitReusesItsReplicas`.
