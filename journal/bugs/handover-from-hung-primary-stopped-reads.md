# A handover from a hung primary stopped reads that had worked

- **Found by:** A tester (a model), on real processes. An earlier fix of this release caused it.
- **How it showed:** With another member down or hung too, 13 to 23 of 60 reads succeeded, against all before.
- **Cause:** The role went to the healthy member, which could not activate with one working disk.
- **Fix:** An active primary with a hung disk keeps its role until a majority of the members has working disks.
- **Test:** Two tests `CombinedFaults.HungPrimaryServesReads*` failed before. The tester's three cases pass.
- **Cost:** None.
