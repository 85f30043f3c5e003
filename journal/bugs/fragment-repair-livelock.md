# Open: the repair of a holder stalls on busy hard disks

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With 6+3, one empty holder and uncached gets, no fragment was repaired for 75 s. The status called up to 1,209 of 1,600
  readable bodies undecodable. With slower disks, 8% of the gets failed.
- **Cause:** By reading: a background fragment read times out after 10 s, but stays in the holder's queue, which serves four of them a
  second. Each timeout starts another job, so the queue holds only expired reads. A decode that times out counts as undecodable.
- **Possible fix, not tried:** Use body recovery's queued replies and cancellation. Count a body as undecodable only from definite answers
  and holders that are down.
- **Expected failure:** `HardDiskLoad.KnownIssueFragmentRepairProgresses` and
  `HardDiskLoad.KnownIssueReadableBodiesAreNotReportedAsUndecodable`.
