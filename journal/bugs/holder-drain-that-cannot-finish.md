# The drain of a holder was accepted without the space for its fragments

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With 6+3 on ten nodes, one of them small, a drain left 3 of 6 sets unmoved. The health named no cause.
- **Cause:** `FragmentShares` divides the fragments by weight, although a set can move only to a node that is not its holder.
- **Fix:** The [trial of a drain](drain-that-cannot-finish.md) repeats `place_fragments` until no holder moves. Replicas and fragments compete for the same
  space in no fixed order, so the trial must succeed with either going first.
- **Cost:** A drain that would finish in only one of those orders is refused.
- **Tests:** `SpaceGuard.AcceptedDrainOfAHolderFinishes`, `DrainOfAHolderFinishesAtTheSmallestAcceptedCapacity`, and `DrainTrial.CountsReplicasAndFragmentsAgainstTheSameSpace`.
