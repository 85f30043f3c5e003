# The simulator's check of P1 ignored the durable index

- **Found by:** Seed 27016 at 2f1c873, run by a model.
- **How it showed:** "node 0 acknowledged version 5.55, but its ETag is on 1 disks", for a retry after an accepted loss.
- **Cause:** The check was wrong. The second replica had the record from a snapshot, so its attributes were only in the
  flushed index, which the simulator keeps apart from the disk's files.
- **Fix:** Values count as on the node's disk once its index has flushed them. Bodies must still be in two nodes' files.
- **Test:** With only this change, that seed passes with the same trace.
- **Cost:** None.
