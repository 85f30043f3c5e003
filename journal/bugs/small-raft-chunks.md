# A small `raft_chunk_bytes` left the monitors without a leader

- **Id:** stress-7
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With `raft_chunk_bytes=16`, eight changes of 159 KB made every leader step down.
- **Cause:** A command became over 16,384 entries, which is the backlog at which a leader steps down. Its successors
  inherited them.
- **Fix:** A command or a snapshot has at most 1,024 fragments. One command is in flight at a time, so it stays below
  that backlog.
- **Test:** `Replication.KeepsLeaderWithTheSmallestChunks`.
- **Cost:** None.
