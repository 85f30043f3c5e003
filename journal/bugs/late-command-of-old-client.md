# A timed-out command of a client before 0.4.0 took effect after a later one

- **Id:** The rest of record-2.
- **Found by:** A model that read the fixes for 0.4.0.
- **How it showed:** In the unit tests, a late import without a fencing token restored a revoked key.
- **Cause:** The leader executed every attempt that had no token.
- **Fix:** Such a client puts the epoch of its map into each attempt. The leader requires an epoch that was issued after
  the last different command about that subject, and in its own term. Otherwise it issues a map if needed, sends it, and
  does not answer. Only a client that still waits makes another attempt.
- **Test:** The `LateCommandTest` tests with `WithoutAFencingToken` in their names.
- **Cost:** A change by such a client can take 500 ms longer, and issue one more map.
- **What remains:** Each different command about one subject needs its own epoch. A tester, which is a model, ran 60
  `primary-affinity` commands of 0.3.0 at once, and 8 timed out. The leader cannot tell their attempts from late ones.
  The fence stays, because a restored key is worse than a timeout.
  `KnownIssueExecutesOneCommandWithoutAFencingTokenPerEpoch` is the expected failure.
