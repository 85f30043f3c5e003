# A node without a link to the monitor leader never started

- **Found by:** A tester (a model), on real processes, before the release of 0.4.0.
- **How it showed:** Two of six nodes reached both followers and every node, but not the leader. They restarted, and had not booted
  70 s later. 7 of 32 groups were down.
- **Cause:** Only the leader boots a node, and it handed over only if it missed half of the nodes that were up.
- **Fix:** Followers also count the down nodes that ping them. The leader hands over to one that more of those have pinged for 12 s,
  and no fewer up nodes. Forwarding boot requests would cover more, but changes how a second process with the same id is detected.
- **A wrong guess:** that fixed faults cause no cycle, because each handover raises the number of connected nodes. A second tester showed two:
  a boot request that a link drops blocks the pings to whichever monitor leads, and a follower with a slow disk loses each election.
  Every new term restarted the mark-out delays, so no dead node was marked out. Each monitor now does this once in an hour at most.
- **Tests:** `CombinedFaults.NodeStartsWithoutALinkToTheLeader` and `NodeThatNoLeaderHearsCausesFewHandovers`.
- **Cost:** One optional field between monitors, which older ones ignore.
- **Replaced:** If each follower lacked the link of some running node, no monitor was better, and the node still waited.
  [Followers now forward](../monitor-forwarding.md), and the handover is deleted with its second test.
