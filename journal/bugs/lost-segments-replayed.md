# The segments of a lost index passed for the whole log

Found by a model that reviewed the code.

- **How it showed:** In a unit test, a store lost its index, and later its index and its state file. It returned to its first state, and
  reported no damage.
- **Cause:** Generations restarted at 1 after the first loss, so the old frames made the new ones look stale.
- **Fix:** The generation jumps, as the frame number does.
- **Test:** `StoreTest.SegmentsOfALostIndexDoNotPassForTheWholeLog`.
