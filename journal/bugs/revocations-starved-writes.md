# A series of revocations stopped every other key's writes

- **Found by:** A model tester of the fix for [writes after a revocation](write-after-revocation.md). No release had it.
- **How it showed:** While a loop revoked 3 to 13 unrelated keys a second, every put through a gateway with a link of 100 to 150 ms got 503.
- **Cause:** The map had one revocation epoch for all keys. An attempt succeeded only if no key was revoked during a reload and a round trip.
- **Fix:** The map has an epoch for each of 64 slots, and an attempt names the hash of its key.
- **Considered:** A list of the recently revoked keys. It is exact, but needs a second rule for those that it has dropped.
- **Test:** `CommitRightsTest.WriteCommitsDuringASeriesOfOtherRevocations`.
