# Open: a node stays empty after `discard-copies`

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Six equal nodes held 2, 0, 2, 2, 4 and 2 replicas, and the health was `ok`.
- **Cause:** Nothing requests a placement when a node's kept copies go, and the last plan avoids that node.
- **Possible fix, not tried:** Request one whenever a node reports fewer kept copies.
- **Expected failure:** `PlacementChange.KnownIssueNodeGetsItsShareAfterItsKeptCopiesAreDiscarded`.
