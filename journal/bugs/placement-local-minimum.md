# Open: placement stops in a local minimum

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** One of 7 nodes in 4 racks got the weight 0.25. It kept 74 replicas for a share of 55.9, and the health was `ok`.
- **Cause:** `find_move_from` tries only single moves to a node below its maximum, and every node that separation allows is at its maximum.
- **Possible fix, not tried:** Search chains of moves, as `shift_primary` does.
- **Expected failure:** `PlacementChange.KnownIssueLowerWeightGivesANodeItsShare`.
