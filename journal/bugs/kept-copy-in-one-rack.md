# Open: in one rack, a node with a kept copy is never passed over

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With five hosts in one rack, 2 of 40 groups waited for a move to that node while it kept the copies.
- **Cause:** `find_substitute` compares only zones or racks, so every candidate shares a domain with a member.
- **Possible fix, not tried:** Use the domains that placement uses.
- **Expected failure:** `PlacementChange.KnownIssueNodeWithAKeptCopyIsPassedOverInOneRack`.
