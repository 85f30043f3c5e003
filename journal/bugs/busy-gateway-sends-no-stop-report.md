# A gateway that was busy at its shutdown timeout sent no stop report

- **Bug:** Promise A3, availability. A tester (a model) found it on the real programs. No release had it.
- **Symptom:** The gateway restarted in a new network namespace. Later, with 3 of 9 nodes down in two racks, `revoke` exited with 5
  until `gateway forget`.
- **Cause:** The report was sent only if no connection was left, so the monitors still counted the old process.
- **Fix:** At the timeout, the gateway joins its worker threads, and then sends the report.
- **Test:** `test_revocation_does_not_wait_for_a_gateway_process_that_has_shut_down[True]` in `tests/s3/test_withdrawal.py`.
- **Cost:** None.
