# Open: groups with a lost body hold the move slots

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** After `accept-loss`, a node was added, and another one failed. 8 moves never ended, and 30 of 73 groups without a lost
  body stayed at two copies.
- **Cause:** `promote_learners` waits until a learner lacks fewer bodies than the leaving member, but both lack the same ones. Such groups
  start first, and nothing preempts a move.
- **Possible fix, not tried:** Promote a learner that lacks no more bodies, or count no move without progress against the slots.
- **Expected failure:** `PlacementChange.KnownIssueLostBodiesBlockNoMoveOfAnotherGroup`.
