# A key that was imported again did not work at once

- **Bug:** access-7. Found by a tester (a model) on 0.3.0.
- **Symptom:** After `revoke` and `import` with a new secret, 11 to 14 of 30 first requests got 403.
- **Cause:** A gateway asks the monitors at once only for an id that it lacks, and it still held the former key.
- **Fix:** The leader answers such an import only when every lease from before the revocation has ended. A new leader
  assumes a revocation just before its term.
- **Test:** `LeaseTest.KeyThatIsStoredAgainWorksAtOnce`, and `DetectsAKeyThatIsStoredAgainWithoutAWait` for the failure.
- **Cost:** Such an import, and a key's creation right after a change of leader, takes up to 3 s.
