# A leader with a hung disk that reached one follower never handed over

- **Found by:** A tester (a model), on real processes.
- **How it showed:** Nothing committed for 45 s, although both followers were healthy and connected.
- **Cause:** The handover waited for a commit without the leader, which takes both followers.
- **Fix:** After ten times `raft_disk_timeout_ms`, one follower whose durable index is above the leader's suffices. A
  first version had no such delay. Another tester showed that two monitors with syncs of 1.5 s then changed their leader
  7 to 9 times in 80 s.
- **Test:** `Replication.LeaderWithHungDiskHandsOverToTheOnlyFollowerThatItReaches` failed without a fix, and
  `KeepsASlowLeaderThatEveryQuorumNeeds` with the first. Both testers' cases pass.
- **Cost:** Nothing commits for those 10 s.
