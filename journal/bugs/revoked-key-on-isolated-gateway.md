# A gateway that was cut off or frozen honored revoked keys and deleted policies

- **Bug:** access-3, K37 and K38. Found by a tester (a model) on 0.3.0.
- **Symptom:** A revoked key worked again while a gateway's partition healed, for ever on a gateway that was cut off
  together with a group's quorum, and for 3 s after a freeze that stopped the gateway's clock.
- **Cause:** Any reply of any node counted as evidence that the keys were current, even one with a newer map. The age of
  the keys was measured only by the gateway's clock.
- **Fix:** `ConfigurationLease`. The monitors renew it, or a majority of nodes that have no newer map than the gateway.
  A revocation or a document's change succeeds only once half of the nodes have its map (`Withdrawals`), so the two sets
  intersect; `join_epoch` keeps that true when nodes join during a partition. Each request then waits for a probe of a
  node on another host, by whose clock the lease must not have ended. No rule in the gateway alone can work: if it is
  cut off with all nodes, it sees exactly what it sees in an outage of the monitors, through which it must serve. The
  revocation then fails with exit code 5 and says why. It also succeeds once every gateway has reported its map, but that rule
  alone would let one dead gateway
  block all revocations.
- **Test:** `LeaseTest`. Its `Detects...` tests weaken each rule to that of 0.3.0, and see the revoked key accepted.
- **Cost:** One more round trip to a node for each S3 request, which the requests of one loop turn share, and 10 probes
  a second for each gateway thread. Without monitors, a gateway needs a majority of the nodes. A revocation takes until
  the nodes' next report, and is unconfirmed while most nodes and a gateway are down.
  Three alternating runs of 4 KiB S3 reads (3 s, two gateway threads, test build, load average 25 to 40) gave 28,000,
  39,000 and 18,000 a second with the probe, and 44,000, 18,000 and 30,000 without: the noise exceeds the difference.
