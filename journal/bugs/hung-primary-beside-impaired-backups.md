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

## The primary cannot reach one backup, and the other's disk hangs (K50)

- **Cause:** The group's two working disks have no link, so nothing commits.
- **Fix:** A node that misses a member's heartbeats sends that member's messages through the third one, while the third reports a hung disk. The third keeps no state.
  To the protocol this is only another path of the network, so no safety rule changes. Heartbeats also take the direct link, and only those end the suspicion.
- **Considered:** The hung member could commit on the other two as the primary. But it applies nothing, so its reads would stop, and its queue would fill.
- **Tests:** `CombinedFaults.PutCommitsBesideACutLinkAndAHungBackup`, which was the expected failure, `HungPrimaryYieldsToBackupsWithoutALink` and `DetourEndsWhenTheLinkReturns`.
  `test_members_without_a_link_commit_while_the_third_disk_hangs` has real processes, and failed before. None of 2,400 random seeds took a detour.
- **Cost:** Writes still wait for the 5 s after which a disk counts as hung. It needs feature version 6.
- **Limit:** Each end decides by its own suspicion. A link that loses only one direction's messages, and keeps its connections, gets no detour for that direction.
