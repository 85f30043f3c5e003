# A gateway without monitors stopped when a rack with half of the nodes was down

- **Found by:** A tester (a model), in the fixes for 0.4.0.
- **How it showed:** With two of four nodes down, both in one rack, an outage of the monitors gave 503 for every request.
- **Cause:** Only a majority of the nodes renewed the gateway's lease.
- **Fix:** A probe quorum with half of the nodes does too. A withdrawal already waits for every such quorum. With fewer
  nodes the lease still ends: the gateway cannot tell that from the smaller side of a partition, where a revocation
  must take effect.
- **Test:** `FourNodeQuorumTest`.
- **Cost:** Among four nodes, a withdrawal is unconfirmed while a gateway and nodes of two racks are down.
