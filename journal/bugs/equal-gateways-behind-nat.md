# Equal gateways behind one NAT address count as one (open for the status)

- **Id:** The rest of upgrade-6.
- **Found by:** The model that fixed upgrade-6. A tester, which is a model, broke the attempted fix.
- **How it showed:** Gateways with one host name, listen address and source address share an entry, so a revocation or
  an upgrade waits only for the one that called last.
- **Cause:** A gateway stores nothing, so it has no identity that outlasts a restart.
- **Failed attempt:** One entry for each random process token. A new token replaced an entry with the same name and
  addresses, and the replaced process got its own entry if it called again. A late report after an ordinary restart (a
  drain after SIGTERM, or a healed partition) then left a dead entry until `picket gateway forget`. A new process still
  took the entry of a gateway that was cut off, and gateways before 0.4.0, which send no token, still shared one.
  The attempt was reverted. A restart and a second gateway beside a silent one send the same messages.
- **Fix:** The status keeps one entry. A process that loses it to another token becomes an unlisted process, which the
  leader replicates and for which withdrawals wait. A gateway that has drained after SIGTERM says so in a last report, and
  then does not become one. Nor does a process whose successor has bound the same address in the same network namespace and
  boot, which the token's upper half shows (`test_configuration_needs_no_group`).
  Gateways before 0.4.0 report no epoch, so they never confirm a withdrawal for each other, and
  the nodes refuse an overlooked one of 0.2.0.
- **Tests:** `test_revocation_waits_for_each_of_two_equal_gateways` and
  `test_revocation_does_not_wait_for_a_gateway_process_that_has_shut_down` in tests/s3/test_withdrawal.py, and the tests of
  replaced processes in `ServerRegistryTest`. `CountsARestartedGatewayOnceAfterALateReport` covers the attempt's bug.
- **Cost:** After a crash of a gateway's host or container, a withdrawal that a whole quorum of nodes lacks ends with an unknown
  outcome until `picket gateway forget`, as its error says. Three new fields, which 0.3.0 ignores.
- **Still open:** The status lists such gateways as one, so it does not report that one of them is down. Listing each would
  leave a warning after every crash. `ServerRegistryTest.KnownIssueCountsGatewaysWithOneNameAndSourceAddressAsOne` is the
  expected failure.
