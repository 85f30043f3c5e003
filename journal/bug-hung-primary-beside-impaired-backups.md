# A primary with a hung disk kept its role beside a second fault

- **Found by:** A tester (a model).
- **How it showed:** One backup was in maintenance and the other slow, or one of three nodes reached no monitor. After 56 photos,
  every put to the hung primary's group got `kOverloaded`.
- **Cause:** A hung disk ranked with a slow one and with maintenance, and a successor must be fitter. With fewer than three reporting
  nodes, the hang was not even an outlier.
- **Fix:** A disk that is reported as hung for 2 s ranks below both, whether or not its node is demoted.
- **Tests:** `CombinedFaults.HungPrimaryYieldsToImpairedBackups` and `HungPrimaryYieldsWhileOnlyTwoNodesReport`. The tester's cases pass.

## Still open

No fix was built for these two.

- **The hung primary itself reaches no monitor** (`CombinedFaults.KnownIssueHungPrimaryWithoutMonitorLinksYields`). Only a node's own report
  shows a hung disk. Its peers would have to relay that. Replacing every unheard primary would let a leader with bad links move roles.
- **The primary cannot reach one backup, and the other's disk hangs** (`KnownIssuePutCommitsBesideACutLinkAndAHungBackup`). The two
  working disks have no link. The hung member could commit on them as the primary, but only until its queue is full, as above. A lasting
  fix needs a member to relay entries.
