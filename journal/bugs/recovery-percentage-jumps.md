# The recovery's percentage jumped by a group's share

- **Found by:** A model, in a test run under TSan. `test_recovery_percentage_survives_a_change_of_leader` saw 12% after 23%.
- **Cause:** The leader added a node's missing bodies to an estimate for each learner that its primary had not reported as caught
  up. The two reports are not simultaneous, so a group was omitted, or counted twice. The node's count was also up to 100 ms old,
  and omitted groups between two intervals. And the estimate counted the retired members of an emptied disk as replicas.
- **Fix:** A node counts when it reports, and lists in the same report the groups whose index it still lacks. The leader adds those
  that are newer than the report's map. A group's estimated size is that of the median node's replicas.
- **Test:** `RecoveryProgress.MatchesTheCopiedBodiesAcrossChangesOfLeader` compares the percentage with the copied bytes every 10 ms.
  Four of four seeds were off by over 15 points before the fix. After it, 40 of 40 stay within 8.
- **Cost:** One field in the node's report. For nodes of earlier releases, the primary's report still decides.
- **Not changed:** The total is in the monitors' memory. A leader that is killed, restarts and wins the very next election counts from 0.
