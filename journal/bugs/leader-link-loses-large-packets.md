# Callers kept returning to a leader whose link loses large packets

- **Id:** K70
- **Found by:** The model that [built forwarding](../monitor-forwarding.md), by reading.
- **How it showed:** In a simulation of such a link, 9 of 120 commands took 1 to 2 s, one about every 15 s.
- **Cause:** A large message blocks its connection, so the caller chooses a follower. Small pings then pass on a new connection, and the caller returned after 10 s.
- **Fix:** While a follower forwards, each ping to the leader carries 10,000 bytes, which the answer returns. So only a link that passes large packets wins the caller back.
- **Tests:** `LeaderLinkTest.CallerKeepsItsFollowerWhileTheLinkLosesLargePackets`, for both directions, and `DetectsSmallPingsOnALinkThatLosesLargePackets`. No test uses a real link of this kind.
- **Cost:** Up to 10 kB a second each way for each caller that uses a follower. A leader of release 0.5.0 returns no padding, so only one direction is tested with it.
- **Limit:** A caller that is no gateway repeats a query for the access keys every 4 s, and pings every 5 s. In a model whose connections recover after 3 s, it never noticed that those replies were lost.
