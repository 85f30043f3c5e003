# Planned moves kept intact groups at two copies

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After `accept-loss`, some groups named bodies that no disk had. A node was added, and another failed. Eight moves to
  the new node never ended, and 30 of 73 intact groups stayed at two copies.
- **Cause:** A learner had to lack fewer bodies than the member that leaves, and both lacked the same ones. More generally, a planned move
  held its slots at the monitors and at its receiver until it had every body. With groups of 25 GB, a repair would have waited for
  half an hour behind moves that did progress.
- **Fix:** A learner that lacks no more bodies than the leaving member replaces it. That member keeps its copy until all three are
  complete, as before. A repair counts only other repairs against `max_moves_per_node`, so a node can take part in twice that many moves.
  A receiver ends a pass after its current batch when a group with fewer complete copies waits for a slot.
- **Tests:** `PlacementChange.LostBodiesBlockNoMoveOfAnotherGroup` and `RepairPriority`.
