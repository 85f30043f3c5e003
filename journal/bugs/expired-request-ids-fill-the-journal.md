# Expired request ids fill the index's journal (open)

**Found by** `picket_simulator --status --seed 5`, with journals of 32 KiB and frequent checkpoints. Each checkpoint writes a request row for each active group.

**Symptom.** On shared full disks, no delete succeeded after a restart. Gets worked. Only the simulator's small journals have shown it, and no real process.

**Cause.** Two members' journals were 89% and 97% full. `GroupTable::trim_requests` then removed about 1,400 request rows,
most of which the index had flushed before the disk filled. Each such removal adds 12 bytes to the journal, more in all than the expiry of newer rows freed. It reached 113%, and no checkpoint fitted again.
The removal of a row that is only in the journal shrinks it, and waiting deletes depend on that.

**Fix to try.** While space is short, defer the removal of flushed request rows. The store must learn from the index which
recovered rows are flushed and which are only in the journal. Nothing was built.

**Tests.** `FullJournal.KnownIssueExpiredRequestIdsLeaveSpaceForDeletes` and `known_issue_status_seed_5` are expected failures.
With the default `store_checkpoint_entries`, the first one's delete succeeds. The second takes seed 5 out of the passing status seeds, and leaves the check unchanged. Other seeds with small disks can fail in the same way.
