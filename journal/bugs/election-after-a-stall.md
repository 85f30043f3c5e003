# Open: the monitors hold an election when their leader stalls

- **Found by:** A model's [runs on 405 hosts](../main-job-on-hosts.md). An election followed the return of a paused leader in four of six runs.
- **What was ruled out:** The return alone causes none. With real processes and 9 nodes, the leader paused eight times, for 3 to 40 s, and no election followed a return.
  `Replication.LeaderThatResumesCausesNoElection` shows the same in the simulator.
- **Likely cause, not traced on those hosts:** A whole zone returned at the same moment, and the new leader had one core. While the former leader is paused, a stall of its successor costs no
  election, because the remaining follower has no majority. After the return, any stall above 150 ms does.
- **Why it stays:** In one execution the leader stalls for 400 ms, and in the other it is dead. The followers get the same messages for those 400 ms. A longer timeout delays every failover
  that coincides with the leader's failure. After one false suspicion, the timeout already [grows for a minute](../raft.md).
- **Test:** `Replication.KnownIssueLeaderKeepsItsTermThroughAStallAboveTheElectionTimeout`.
