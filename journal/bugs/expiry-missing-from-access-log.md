# Some expiries were missing from the access log

- **Bug:** access-11. Found by a tester (a model) on 0.3.0.
- **Symptom:** After a network fault of 5 s, 484 of 500 expired objects had a line.
- **Cause:** A delete with an unknown outcome threw before its line was written.
- **Fix:** It is logged with status 500. A step also waits for all of its concurrent deletes now: an
  exception other than `S3Error` in one would have destroyed the others while they waited. No input is known that throws one.
- **Test:** `LifecycleTest.ExpiryWithAnUnknownOutcomeIsLogged`.
- **Cost:** None.
