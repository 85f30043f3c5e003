# Open: a drain that can never finish is accepted

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Of four racks, one had too little space for a replica of every group. After the drain of another, 4 of 32 groups stayed
  on the drained node.
- **Cause:** `check_spare_capacity` accepts if the receivers' spare bytes add up, although separation forbids using some of them.
- **Possible fix, not tried:** Compute the shares with each node's limit, as the planner does.
- **Expected failure:** `SpaceGuard.KnownIssueAcceptedDrainFinishes`.
