# An unreadable table of the index stopped a node for good (K30)

Found by a model that reviewed the code.

- **How it showed:** With EIO on one table, the node did not start, or exited whenever it read that sector.
- **Cause:** Starting empty was unsafe, because a transient error on three nodes would discard three indexes.
- **Fix:** The start waits until its peers are intact (read-outage-during-start.md), and then renames the index and copies its groups.
  It first repeats the read for 10 minutes, which only avoids needless copies. A running node records an I/O error of its index in the
  state file, so that the next start reads every table.
- **Tests:** `test_unreadable_index_is_rebuilt_only_after_the_timeout`, `IndexErrorTest.StartAfterAFailedBatchFindsTheUnreadableFile`.
- **Cost:** The node is down for those 10 minutes.
