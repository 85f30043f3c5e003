# `check-history` passed an empty history, and a timed-out write that followed a later one (K20)

- **Found by:** a model, in the review before 0.3.0.
- **How it showed:** Both exited with 0, so the fault tests could not see a violation of the order of timed-out writes.
- **Cause:** The checker gave a write of unknown outcome no end.
- **Fix:** An empty history is an error. `picket bench` marks the native API's unknown writes as `ordered`, and the
  checker lets none of them follow a write that started after it had ended. For puts that stays O(n log n). For deletes
  the sweep's greedy choice can miss a valid order, so the search confirms a violation that depends on their order. A
  failed condition does not count as a later write.
- **Test:** `CheckerTest.AgreesWithBruteForceOnOrderedUnknownWrites` (300,000 histories),
  `AnOrderedUnknownWriteCannotFollowALaterWrite`, and the two `test_check_history_` tests in
  tests/cluster/test_command_line.py.
- **Cost:** A new optional field in history files.
