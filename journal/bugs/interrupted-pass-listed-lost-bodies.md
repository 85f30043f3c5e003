# An interrupted recovery pass gave a wrong list of lost bodies

- **Found by:** A model tester, by reading the change that lets repairs preempt a pass. `picket recovery pause` had the same effect before. No release had it.
- **How it showed:** In the simulator, 20 bodies were lost, and recovery was paused after a pass had examined four. Once 16 objects were deleted, the primary gave that list
  of four as complete. `check-chunks` would have named none of the four objects that remained.
- **Cause:** A list counted as complete if it was as long as the number of missing bodies.
- **Fix:** Only a pass that has reached its end leaves a list.
- **Test:** `LostBodyLists.InterruptedPassGivesNoList`.
