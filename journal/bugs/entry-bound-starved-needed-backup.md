# The bound on queued entries starved the groups that needed their backup

- **Found by:** A model tester, on real processes. [That bound](entries-queued-without-a-bound.md) caused it, so no release has it.
- **How it showed:** With one node down, another's syncs at 300 ms, and 8,000 puts with 8 KB of metadata in flight, 529 of 41,191 puts timed out. None did without the bound.
- **Cause:** Once a node's queue was full, each group got 15 such entries for each pass through it. The primary knew nothing of that, and logged more writes than the busier groups could commit.
- **Fix:** A backup refuses entries only while the group's commit position is beyond its own durable one. Otherwise every commit waits for it, so the clients' windows bound its queue, as they bound the primary's.
- **Rejected:** Refusing only committed entries. A hung backup gets each entry before its commit, so it would have had no bound.
- **Tests:** `EntryQueue.BackupThatEachCommitNeedsRefusesNoEntry`, beside `ResourceBounds.MetadataThatWaitsForAHungDiskIsBounded`.
