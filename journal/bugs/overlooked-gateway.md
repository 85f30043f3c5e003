# The monitors overlooked gateways, and one of 0.2.0 then answered wrongly

- **Bug:** upgrade-6, K40 and upgrade-15. Found by a tester (a model) on 0.3.0.
- **Symptom:** Gateways on hosts with one name counted as one, and all were forgotten when the monitors restarted
  together. The import of the documents then ran beside a gateway of 0.2.0, which served revoked keys, answered 403 for
  public objects, and confirmed DeleteBucketPolicy without an effect.
- **Cause:** The list was in memory, and keyed by host name and listen address. Only the monitors refused such a
  gateway.
- **Fix:** The key includes the IP address from which the gateway calls, and the leader replicates the list. Monitors of
  earlier releases stored none, so a gateway can still be unknown. The import therefore sets `refuses_old_gateways` in
  the map, and nodes then answer no request of a gateway of 0.2.0, which answers 503. The import first creates
  `picket.gateway`, so that such a gateway must ask a node for each document.
- **Test:** `test_gateways_with_equal_names_are_known_after_a_restart` and
  `test_overlooked_old_gateway_confirms_and_denies_nothing` in tests/s3/test_withdrawal.py.
- **Cost:** New fields in the map and the monitors' log, which 0.3.0 ignores. A gateway whose IP address changes is
  reported as down until `picket gateway forget`. Equal gateways behind one NAT address still count as one.
