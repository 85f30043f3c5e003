# A forced rebuild at a new leader omitted every running node

- **Id:** t27-1
- **Found by:** A tester (a model), on real processes before the release of 0.4.0.
- **How it showed:** The new monitors' leader stalled just before the forced attempt of `monitor rebuild --force`. The
  command succeeded with the backup's map, and a newer bucket was gone with its 10 objects.
- **Cause:** Only the command timed the wait, while the contacts are in one leader's memory. Its successor had none.
- **Fix:** A leader omits nodes only once it has led for 6 s, and not while a node keeps reporting a newer map than the
  one that it would use. The command repeats a forced attempt for up to 30 s.
- **Test:** `RebuildTest.ANewLeaderCollectsTheNodesContactsBeforeAForcedRebuild` and
  `AForcedRebuildWaitsForTheMapOfAReportingNode` failed before.
- **Cost:** A forced rebuild takes up to 6 s longer after an election.
- **A leader that is cut off (t30-6):** Another tester (a model) lost a bucket with a leader that heard no node for those 6 s. A leader
  now also refuses `force` while a follower hears more nodes.
  `RebuildTest.ALeaderThatHearsFewerNodesThanAFollowerRefusesAForcedRebuild` failed before.
