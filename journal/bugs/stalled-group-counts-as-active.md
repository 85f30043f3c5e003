# Groups that could commit no write counted as active

- **Id:** admin-9
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With one member stopped and the other backup's disk hung, 20 of 20 puts timed out. The status
  showed `warning`, and 4 of 4 groups active.
- **Cause:** A group was active if its interval had activated and two members were up.
- **Fix:** A group is blocked once its primary's reports, 3 s apart, show a pending entry and the same commit sequence.
  Only the status uses this; no policy does.
- **Test:** `HealthTest.IsErrorOnlyWhileAGroupCommitsNoneOfItsWrites`.
- **Cost:** None. Unchanged groups are reported every 3 s, so the health follows 3 to 9 s after the first stalled write.
