# Placement stopped in a local minimum

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** One of 7 nodes in 4 racks got the weight 0.25. It kept 74 replicas for a share of 55.9, and the health was `ok`.
  In 3,000 random changes of weight in small clusters, a node was outside its share 86 times. At 602 nodes, 23 were after one change.
- **Cause:** `find_move_from` tries only single moves to a node below its maximum, and every node that separation allows was at its maximum.
- **Fix:** `MoveChains` searches breadth-first for a chain of moves, in both directions. Both counts are now 0.
  A chain starts only outside the promised 5%, not the 4% that direct moves aim for, so an upgrade moves nothing in a cluster that meets the promise.
  None starts while a node with a share is down.
- **Cost:** The change at 602 nodes moves 14,125 replicas instead of 12,673. Its test took 586 ms instead of 561 (one run each, on a busy machine).
- **Tests:** `PlacementChange.LowerWeightGivesANodeItsShare`, and `PlacementTest.ReachesTheSharesOfUnevenRacks*`.
