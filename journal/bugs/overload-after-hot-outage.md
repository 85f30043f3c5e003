# A cluster stayed overloaded after a hot group's outage (K43)

- **Found by:** a model, in the capacity simulation. Ten nodes are about 60% busy, one key takes nearly half of the reads, and its three members pause.
- **How it showed:** With 60 clients for each node and a pause of 5 s, the hot key's median was 2 to 4 s in the fourth second after it.
- **Causes:**
  1. A read that its relays have not answered within half of the timeout goes to the members. So all 600 clients asked them just as they returned. The relays' own reads then took 2.4 s, which
     exceeds their timeout of 2 s, so they kept failing and further reads went to the members.
  2. The hint that names the relays expires after 10 s, so after a longer outage no client used them.
- **Fix:** A read that has met a map with under two of the group's members up waits for relays that answer, until its deadline. A client that reads the key during such an outage keeps its hint.
- **Result:** That second's p99 is 25 to 28 ms for the hot key, in four seeds. No client asked the members, against 4,070 requests before.
- **Cost:** Such a read times out if its relays answer but cannot reach the group that has returned. Later reads still go to the members.
- **Tests:** `HotGroupOutage.ClusterRecovers` and `ClientsKeepTheirRelays`, each also with its rule weakened.

## The fix's regression: a hot object was unreadable while its group served

- **Found by:** a model that tested the fix on real processes. The primary and a backup reached only each other and the clients, so both were marked down. About 9,000 reads timed out in 26 s.
- **Cause:** The client took the map's word for the outage, so it never asked the members and renewed the hint without end.
- **Fix:** A client with a late read sends a clock-only probe to each member that is marked down, every 4 s. Once two members have been up or answering for 1 s, reads fall back and the hint is not renewed.
  The second lets the map catch up with members that have really returned.
- **Failed attempt:** Probing only once a read was due to fall back. That released a second's reads at once, the primary gave the key a second tier, and 251 of 10,000 reads timed out there.
- **Cost:** The probes. In `ClusterRecovers`, clients send the members 18 reads instead of none, and the hot key's p99 is 57 ms. While no relay reaches the pair, a read takes half of its timeout.
- **Tests:** `RelaysOfIsolatedPair.ClientsAskTheMembers`. Without the probes (`ReadsFailWithoutProbes`), all of its 10,000 reads fail.

## Still open

- After a pause of 12 or 20 s, the hot key's p99 in that second is 0.3 to 4 s, against 2 to 8 s before for 12 s. In one trace, the members were then serving the waiting calls of other keys, with their hedges and probes.
- With 110 clients for each node, the hosts are saturated even before the pause, and the cluster stays overloaded after it. `KnownIssueClusterRecoversWith110ClientsForEachNode` is the expected failure. No fix was tried.
- With several tiers, reads never fall back while relays answer, so they time out beside such a pair.
