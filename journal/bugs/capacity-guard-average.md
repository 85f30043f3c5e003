# A mark-out or drain filled the other node of its rack

- **Id:** admin-6
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** In a half-full cluster of six nodes in three racks, one crash or drain filled the rack's other
  node. Then 30 of 30 puts failed.
- **Cause:** The guard averaged over all nodes. It also took every leaving node for an average one, and ignored
  unfinished moves.
- **Fix:** It computes each node's share before and after, with placement's own rule, and judges every node whose share
  grows. A replica's size is estimated from the nodes' reports.
- **Test:** `SpareCapacityTest`: one rack, two drains in a row, and unequal weights.
- **Cost:** Such a cluster keeps two copies of the down node's groups until that node returns, or its rack gets more
  space.
