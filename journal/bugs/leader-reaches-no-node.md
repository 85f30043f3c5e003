# No failover happened while the monitor leader reached no node

- **Id:** admin-7
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** The leader reached the other monitors but no node. A primary crashed, and its puts still failed
  after 45 s.
- **Cause:** Nodes report only to the leader, and nothing made it hand over.
- **Fix:** Each follower tells the leader how many nodes ping it. A leader that has heard no majority of the nodes for 6
  s hands over to a follower that a majority pings.
- **Test:** `FailureDetectionTest.ALeaderThatReachesNoNodeYieldsToAMonitorThatDoes`.
- **Cost:** One small message from each follower every 2 s. The handover comes 7 to 9 s after the partition.
- **Replaced:** [Followers now forward](../monitor-forwarding.md). The test is `ALeaderThatReachesNoNodeHearsThemThroughAFollower`.
