# A delayed writer record could outlast its upload

- **Id:** K87
- **Found by:** The model that built [witness reads](../witness-reads.md), by reading.
- **Cause:** The reclaimer finds writer records by a scan, 41 s after the upload's end. Only its deadline kept a reservation from arriving later, and a frozen primary's clock extends that.
  The reclaimer is usually on that primary's host and frozen with it, so a leak also needs a former primary's reclaimer that is still running.
- **Fix:** A reservation requires the upload record, which is in the same group. No clock is involved. A writer now also learns of an abort within a second, and not after 40 s.
- **Tests:** `UploadIndexTest.DelayedWriterRecordDoesNotFollowTheEndOfItsUpload` shows that no record follows the end, and fails under `reservation_without_upload`. It does not stage the leak itself.
  `ReclaimTest.ChunksOfAWriterThatIsUnawareOfTheEndAreFreed` now sets that rule, because only a client of release 0.5.0 stays unaware.
- **Cost:** One more lookup at the primary for every 16 chunks.
