# Open: the drain of a holder is accepted without the space for its fragments

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With 6+3 on ten nodes, one of them small, a drain left 3 of 6 sets unmoved. The health named no cause.
- **Cause:** `FragmentShares` divides the fragments by weight, although a set can move only to a node that is not its holder.
- **Possible fix, not tried:** Check with a trial run of `place_fragments`.
- **Expected failure:** `SpaceGuard.KnownIssueAcceptedDrainOfAHolderFinishes`.
