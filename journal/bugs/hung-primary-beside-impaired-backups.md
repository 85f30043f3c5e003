# A primary with a hung disk kept its role beside a second fault

- **Found by:** A tester (a model).
- **How it showed:** One backup was in maintenance and the other slow, or one of three nodes reached no monitor. After 56 photos,
  every put to the hung primary's group got `kOverloaded`.
- **Cause:** A hung disk ranked with a slow one and with maintenance, and a successor must be fitter. With fewer than three reporting
  nodes, the hang was not even an outlier.
- **Fix:** A disk that is reported as hung for 2 s ranks below both, whether or not its node is demoted.
- **Tests:** `CombinedFaults.HungPrimaryYieldsToImpairedBackups` and `HungPrimaryYieldsWhileOnlyTwoNodesReport`. The tester's cases pass.

## The hung primary itself reaches no monitor

- **Cause:** Only a node's own report showed a hung disk. Replacing every unheard primary would let a leader with bad links move roles.
- **Fix:** Every peer message says whether its sender's disk hangs, and reports list such peers. The leader uses that only for a node that it
  does not hear. The first version also replaced such a primary beside a hung backup, where no successor can activate, and so ended its reads.
  A second tester showed that it did nothing under a new leader, which has no report of who has caught up. A successor now needs none.
- **Tests:** `CombinedFaults.HungPrimaryWithoutMonitorLinksYields`, which was the expected failure, `...ServesReadsBesideAHungBackup`, and
  `HungPrimaryYieldsUnderALeaderThatHasNeverHeardIt`.
- **Cost:** Two optional fields, which older servers ignore. They then behave as before, so no feature version is needed.

## Still open

No fix is possible without a new way to replicate.

- **The primary cannot reach one backup, and the other's disk hangs** (`KnownIssuePutCommitsBesideACutLinkAndAHungBackup`). The two
  working disks have no link. The hung member could commit on them as the primary, but only until its queue is full, as above. A lasting
  fix needs a member to relay entries.
