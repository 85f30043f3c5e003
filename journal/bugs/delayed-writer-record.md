# Open: a delayed writer record can outlast its upload

- **Id:** K87
- **Found by:** The model that built [witness reads](../witness-reads.md), by reading.
- **Cause:** The reclaimer finds writer records by a scan, 41 s after the upload's end. Only its deadline kept a reservation from arriving later, and a frozen primary's clock extends that.
  The reclaimer is usually on that primary's host and frozen with it, so a leak also needs a former primary's reclaimer that is still running.
- **Attempt that failed:** Each reservation required the upload record. A model tester showed that this starved a distant abort: beside 20 streaming parts and with 200 ms of delay, it got 503 after 10 s, against 204 after 0.6 s.
  Each reservation counts as a conflicting write of that record, but does not wait for a held one. That is worse than a leaked row, so the change is reverted.
- **Possible fix, not tried:** Let a write also wait for the held writes of its required key, in `order_write`.
- **Expected failure:** `UploadIndexTest.KnownIssueDelayedWriterRecordDoesNotFollowTheEndOfItsUpload`. It shows the late record, and does not stage the leak itself.
