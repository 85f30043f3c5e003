# Short range reads flood hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** 256 callers read ranges of 1,000 bytes for 15 s. 723 requests caused 6,758 disk reads, and uploads failed for 45 s after
  the last response. Ranges of 70,000 bytes did no harm.
- **Cause:** The announced delay takes a request out of the client's window, and a short range does not enter the window of
  large bodies. So the client resends and hedges it, and each attempt is a read in the unbounded `BodyQueue`.
- **Fix:** A short range on a hard disk takes the path of a large body: only an announced request reads the disk, and a hedge or resend gets
  the version alone. A hedge that wins thus takes one more round trip. Uploads have their own share of the disk. The case went from 6,113
  disk reads for 346 ranges to 1,662 for 3,697, because equal reads now share an operation. See [the design](../hard-disk-overload.md).
- **Test:** `HardDiskLoad.PutSucceedsAfterShortRangeReadsHaveEnded`, `HardDiskQueue.UploadsDoNotWaitBehindReads` and
  `HardDiskOverload.AClosedLoopWaitsAndSendsNoReadTwice`.
