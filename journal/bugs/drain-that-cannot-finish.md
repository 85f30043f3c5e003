# A drain that could never finish was accepted

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Of four racks, one had too little space for a replica of every group. After the drain of another, 4 of 32 groups stayed
  on the drained node.
- **Cause:** `check_spare_capacity` accepts if the receivers' spare bytes add up, although separation forbids using some of them.
- **Fix:** The leader runs `place_replicas` and `place_fragments` on the planner's own input, and refuses if anything stays on the node.
  It also refuses if the drain takes the space that a node that is already out needs. Automatic mark-outs keep the sum, because a partial re-copy is better than none.
- **Attempts that failed:** The first version ran the trial on the leader's loop. At 600 nodes and 40,000 groups, `place_replicas` alone took 8 ms of CPU for a node,
  40 ms for a rack and 100 ms for a third of the nodes, and an election starts after 150 ms. It now runs in the background, one trial at a time.
  The command waits before its fence. Behind the fence, by reading, concurrent drains would have fenced each other during each trial.
- **Cost:** The command takes two trials longer, because its first attempt only fetches a fencing token.
- **What it does not know:** Every group is taken to have the mean size, later puts are not foreseen, and all garbage counts as free. With bodies of 100 KB in segments of 256 KiB,
  a quarter of each segment stayed unused, and a drain that fitted by 1% stopped at a full disk.
- **Tests:** `SpaceGuard.AcceptedDrainFinishes`, `DrainFinishesAtTheSmallestAcceptedCapacity`, `ConcurrentDrainsAreCheckedInTurn`, and `DrainTrial.*`.
