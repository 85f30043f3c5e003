# Open: converting back fills every node

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** The coded bodies of six nodes would not fit as three replicas. After `erasure_code=replicas`, 101 to 145 of 600 puts got
  507 in the first minute.
- **Cause:** `convert_rows_back` may use all the space that is left for puts, and the setting checks no space.
- **Possible fix, not tried:** Stop at the 85% limit of moves, and refuse the setting if the replicas would exceed it.
- **Expected failure:** `SpaceGuard.KnownIssueConvertingBackLeavesSpaceForPuts`.
