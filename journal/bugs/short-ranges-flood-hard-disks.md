# Open: short range reads flood hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** 256 callers read ranges of 1,000 bytes for 15 s. 723 requests caused 6,758 disk reads, and uploads failed for 45 s after
  the last response. Ranges of 70,000 bytes did no harm.
- **Cause:** By reading: the announced delay takes a request out of the client's window, and a short range does not enter the window of
  large bodies. So the client resends and hedges it, and each attempt is a read in the unbounded `BodyQueue`.
- **Possible fix, not tried:** Keep an announced attempt counted as queued, and bound the node's queue.
- **Expected failure:** `HardDiskLoad.KnownIssuePutSucceedsAfterShortRangeReadsHaveEnded`.
