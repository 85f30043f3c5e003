# `node out` and `node in` put two copies in one rack without `--force`

- **Id:** A lead about O3.
- **Found by:** A tester (a model) saw it once on the real programs. A developer (a model) reproduced it in a unit test.
- **How it showed:** Of six nodes in three racks, one in each rack was out. `node out` of a fourth succeeded. After
  `node in` of a node in another rack, 20 of 20 groups had two copies in one rack.
- **Cause:** The check of the remaining racks was skipped when at most three nodes were in, on the assumption that no
  copy could move.
- **Fix:** It is skipped only if the cluster has at most three nodes.
- **Test:** `CommandTest.SeparationIsCheckedWhileOnlyThreeOfMoreNodesAreIn`.
- **Cost:** Such a `node out` needs `--force`.
