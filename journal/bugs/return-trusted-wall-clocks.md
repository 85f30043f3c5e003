# `apply-deletes` deleted objects that were written after the failover

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A node of the second site had been paused, and dated its writes too early. The command deleted 8 of 40 objects that were put 5 s after the failover.
- **Cause:** It compared modification times with the operator's clock.
- **Fix:** `replication mark-failover` records the last version of each group, and the command compares versions. With only `--failover-time`, a write within
  15 minutes of that time is undecided. [The design](../failover-return.md) has the other options.
- **Cost:** One more command in the failover. A return by time may now fail, and name keys.
- **Test:** `test_time_decides_no_write_that_is_near_it` and `test_point_orders_writes_across_a_split_and_a_new_primary`.
