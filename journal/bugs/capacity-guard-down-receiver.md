# A restart beside a failed node bypassed the capacity guard

- **Id:** operator-2
- **Found by:** A tester (a model), on the programs before the release of 0.4.0.
- **How it showed:** In a half-full cluster of six nodes in three racks, a failed node's mark-out was withheld until the
  rack's other node restarted. That node then filled up, and 30 of 30 puts failed.
- **Cause:** The guard skipped receivers that were down, so it checked nobody if all were. It also skipped a receiver
  that had booted and not yet reported.
- **Fix:** If all receivers are down, each is checked against its last report. A receiver without a report fails the
  check.
- **Test:** `SpareCapacityTest.DownReceiverIsCheckedAgainstItsLastReport` and
  `ReceiverWithoutAReportPreventsTheMarkOut`.
- **Cost:** `node drain` is refused between a receiver's boot, or a change of leader, and that receiver's next report.
