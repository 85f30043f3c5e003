# A primary behind an MTU black hole was never replaced

- **Id:** replication-4
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Packets above 1,500 bytes to and from one node were dropped. Every large put to its groups timed
  out, and the health stayed `ok`.
- **Cause:** Heartbeats and probes are small. The clients' bodies never arrived, so the node sent none and had no backlog.
- **Fix:** A client whose transfer is unfinished after 2 s asks the node for a test. The node sends 64 KiB to two
  peers, and reports a backlog if neither has them after 1 s. A client's own bad link therefore demotes nobody. The
  bandwidth test keeps the roles away until the link is repaired.
- **Tests:** `FaultyNode.PrimaryBehindAnMtuBlackHoleIsReplaced`, `HealthyNodes.MtuBlackHoleOfAClientDemotesNobody`.
- **Cost:** A timer for each large transfer, and at most 128 KiB in 5 s for each node. Older nodes ignore the request,
  and older clients send none.
- **The inbound direction:** At first the test only sent, so it passed on a link that drops only the large packets towards the node.
  The node now also asks up to eight peers for 64 KiB, and reports a backlog if it hears two of them but gets no body. The answers
  are not staged, so their loss does not count against their senders. This needs feature version 4, and adds up to 512 KiB to each
  test. `FaultyNode.PrimaryBehindAnInboundMtuBlackHoleIsReplacedUntilItsRepair` was `KnownIssueInboundMtuBlackHole`.
- **Limit:** Both tests need clients and nodes of 0.4.0 or later.
