# Open: coding fills a small node

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With 6+3 on nine nodes, one with a fifth of the capacity was filled. 15 of 200 puts got 507, while 2,331 of 4,100 MiB
  were free.
- **Cause:** `SpaceQuota` admits bodies until a holder has no available bytes, and the check of a new code ignores capacities.
- **Possible fix, not tried:** Stop coding at the 85% limit of moves.
- **Expected failure:** `SpaceGuard.KnownIssueCodingLeavesASmallNodeSpaceForPuts`.
