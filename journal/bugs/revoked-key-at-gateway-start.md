# A starting gateway accepted a revoked key

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The reply to a gateway's first query for the keys was delayed, a key was revoked, and the monitors then stayed unreachable.
  The requests that had been waiting got 200, 14 s after the revocation.
- **Cause:** The check of the copy is skipped while nothing is loaded. The request then waited for a refresh, ignored its failure, and used the
  load that had finished meanwhile.
- **Fix:** After a failed refresh, the copy is verified like any other.
- **Test:** `CommitRightsTest.StartingGatewayVerifiesItsFirstLoad`.
