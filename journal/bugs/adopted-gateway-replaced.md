# A gateway took the entry of another with its name after a change of the leader

- **Found by:** A tester, which is a model.
- **How it showed:** A gateway was cut off with two of three nodes, and the monitors restarted. Another gateway with
  the same host name and listen address started. A revocation was confirmed, but the first gateway accepted the key.
- **Cause:** An entry that a monitor had from another monitor matched by name alone, because one gateway may call each
  monitor from another address.
- **Fix:** The monitors replicate the process token. An entry with another source address matches only with that token.
- **Test:** `ServerRegistryTest.KeepsAnAdoptedGatewayBesideAnotherProcessWithItsName`.
- **Cost:** A field in the status. A gateway with several source addresses that restarts during a change of the leader
  can be listed twice until `picket gateway forget`. Gateways before 0.4.0 send no token, and still match each other by name.

## A duplicate during an upgrade

That match by token failed `test_rolling_upgrade_fails_no_request`: an older leader lists neither token nor source address, so a gateway of 0.4.0
got a second entry, which stayed down. Such an entry now matches any gateway with its name
(`ServerRegistryTest.CountsAGatewayOnceThatAnOlderLeaderListedByNameOnly`).
