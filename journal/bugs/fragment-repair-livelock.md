# The repair of a holder stalls on busy hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With 6+3, one empty holder and uncached gets, no fragment was repaired for 75 s. The status called up to 1,209 of 1,600
  readable bodies undecodable. With slower disks, 8% of the gets failed.
- **Cause:** A background fragment read times out after 10 s, but stays in the holder's queue, which serves four of them a
  second. Each timeout starts another job, so the queue holds only expired reads. A decode that times out counts as undecodable.
- **Fix:** While its disk works, a holder reports a background read as queued. That restarts the timeout and postpones the hedge. It drops
  a read that has timed out, and a queued read no longer counts against the memory that clients' reads need. Background work gets a twelfth
  of a busy disk's time, which clients lose. The case went from 1,017 bodies reported as undecodable to none.
- **Not changed:** A timeout still counts as undecodable, because the monitors' guards need that count to be conservative. It now takes
  more than m holders that are silent, or whose disks need over 100 ms for an operation.
- **Test:** `HardDiskLoad.FragmentRepairProgressesAndReportsNoBodyAsUndecodable`, and `BodyQueueTest.BackgroundWorkGetsATwelfthOfABusyDisk`.
