# After a change of the leader, a failed rack with a gateway blocked revocations

- **Found by:** A tester, which is a model, in the unreleased probe quorums.
- **How it showed:** With a dead gateway, restarted monitors and one of three racks down, `revoke` exited with 5.
- **Cause:** A new leader had no epoch for the dead gateway. It had to assume a map so old that any rack was a quorum.
  A restart of the nodes had the same effect, since each boot counted as a possible change of rack.
- **Fix:** The monitors replicate a lower bound for each gateway's epoch, and the epoch since which a node has its rack.
- **Test:** `ProbeQuorumTest.DeadRackAndGatewayBlockNoRevocationAfterRestartsOfAllServers`.
- **Cost:** Two fields in the monitors' state, and a log entry after a node joins or changes its rack.
