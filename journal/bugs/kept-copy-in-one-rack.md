# In one rack, a node with a kept copy was never passed over

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With five hosts in one rack, 2 of 40 groups waited for a move to that node while it kept the copies.
- **Cause:** `find_substitute` compared only zones or racks, so every candidate shared a domain with a member. The same held for two racks, and for a zone that was out.
- **Fix:** It uses the domains of `assign_domains`, as placement does. They are computed once for all groups of a pass, as is the free space.
- **Test:** `PlacementChange.NodeWithAKeptCopyIsPassedOverInOneRack`.
