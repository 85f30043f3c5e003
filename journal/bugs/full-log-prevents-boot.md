# After a burst of deletes on full disks, restarted nodes never booted

- **Found by:** A tester (a model).
- **How it showed:** Another program kept the disks full. Deletes stalled after about 90,000 calls. After a restart, at least two of three
  nodes did not boot, so gets failed until space was freed.
- **Cause:** Each delete keeps its request id in the index for 35 s, and those rows overflowed the index's journal. Without checkpoints, the
  deletes used up the log. A restarted node then had no space for its boot record, and only a booted node expires request ids.
- **Fix:** While the journal is short of space, entries leave 256 KiB of the log to other records. In the tester's case, gets and
  deletes then worked 37 s after the restart.
- **Test:** `StoreTest.DeletesLeaveSpaceForBootRecordsWhileNoCheckpointFits` failed without the reserve.
- **Cost:** Deletes stall up to 256 KiB of log earlier. [Space levels](../full-disks.md#space-levels) now stop them before that.
