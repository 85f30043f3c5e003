# A disk that returned after a rebuild of the monitors was erased

- **Found by:** A tester (a model), on real processes.
- **How it showed:** After `accept-loss`, a restart of every node and a rebuild from an earlier backup, the disk with
  the lost writes returned. Only 4 of 20 stayed readable, and no kept copy was reported.
- **Cause:** The rebuild replaced the forgotten loss only for the copies that had called.
- **Fix:** It also records a loss for each range of epochs below and between those copies. The ranges are separate, so
  that discarding a known copy releases no other.
- **Test:** `KeptCopyTest.IsKeptOnADiskThatReturnsAfterTheRebuildAndADiscard` failed before. The tester's case passes.
  `ForcedRebuildTest` asserted that such an old copy is not kept, and now asserts that for every copy that the rebuild
  chose.
- **Cost:** After such a rebuild, a late disk that merely lags waits for `picket discard-copies` if it needs a snapshot.
  The map has one more loss for each such group.
