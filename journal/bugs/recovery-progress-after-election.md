# A fast recovery's progress fell just after an election

- **Found by:** `RecoveryProgress.MatchesTheCopiedBodiesAcrossChangesOfLeader`, once `recovery_snapshot_cost_bytes` had its lower default. The test was then pinned to the former default, which fixed nothing.
- **How it showed:** With seed 1, the status said 20%, and 11% after the change of leader. 21% were copied, and the test's limit is 8 points.
- **Cause:** A new leader shows its predecessor's last published progress until it has the nodes' reports. That was published every 2 s.
- **Fix:** The leader also publishes a status whose progress differs from the published one by 2 points. That is about 50 more messages to each monitor in a recovery.
- **Test:** The same one, which now runs with both costs and its original limit.
