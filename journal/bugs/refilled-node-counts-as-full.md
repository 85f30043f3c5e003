# Open: a refilled node counts as full while its old files are protected

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** A node whose `body_dir` was 60% full got an empty `data_dir`, and was refilled. Two other nodes then crashed, and 25 of
  25 puts to its complete groups got 507. An orderly restart refused puts for about 0.1 s.
- **Cause:** The refill removes an orphaned file only when it needs the space, so the device stays full. Each boot, and any unavailable
  group of the cluster, protects the orphans again.
- **Possible fix, not tried:** Remove released orphans ahead of need.
- **Expected failure:** `SpaceGuard.KnownIssueRefilledNodeTakesPutsWhileAnotherGroupIsDown`.
