# A node stayed empty after `discard-copies`

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Six equal nodes held 2, 0, 2, 2, 4 and 2 replicas, and the health was `ok`.
- **Cause:** Nothing requested a placement when a node's kept copies went, and the last plan avoided that node. The same held for a stray that was passed over.
- **Fix:** The planner remembers each target that it has replaced, and plans again within 2 s once the reason for one has ended.
- **Test:** `PlacementChange.NodeGetsItsShareAfterItsKeptCopiesAreDiscarded`.
