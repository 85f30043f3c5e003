# Open: hard disks stay overloaded after a pause

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Three disks were 54% busy, and their nodes paused for 10 s. 60 to 80 s later, about 220 of 3,854 gets succeeded, and the
  health was `ok`. A surge of 10 s did the same.
- **Cause:** By reading: a node announces a delay of at most 500 ms, so a client soon asks the next holder, outside its hedge budget. One
  get then costs about six reads. `BodyQueue` has no bound, deadline or cancellation, and serves reads whose callers have left.
- **Possible fix, not tried:** Bound the queue by its delay, drop expired reads, and announce the true delay.
- **Expected failure:** `HardDiskLoad.KnownIssueGetsSucceedAMinuteAfterAPauseOfTheNodes`.
