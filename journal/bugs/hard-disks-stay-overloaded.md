# Hard disks stay overloaded after a pause

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Three disks were 54% busy, and their nodes paused for 10 s. 60 to 80 s later, about 220 of 3,854 gets succeeded, and the
  health was `ok`. A surge of 10 s did the same.
- **Cause:** A node announces a delay of at most 500 ms, so a client soon asks the next holder, outside its hedge budget. One
  get then costs about six reads. `BodyQueue` has no bound, deadline or cancellation, and serves reads whose callers have left.
- **Fix:** The node repeats its announcement while a read waits, so the client does not send it again. It drops a read at its caller's
  deadline or cancellation, and refuses old reads while their number grows. That costs one small message for each 400 ms of waiting. The
  case went from 207 to all of 3,854 gets. See [the design](../hard-disk-overload.md).
- **Test:** `HardDiskLoad.GetsSucceedAfterAPauseOfTheNodes`, and `HardDiskOverload.*`.
