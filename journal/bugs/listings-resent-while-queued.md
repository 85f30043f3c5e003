# Concurrent listings collapsed through their own resends

- **Found by:** A tester (a model).
- **How it showed:** On three healthy nodes, 56% and 95% of 2,000 concurrent listings timed out, and most gets of another client were refused.
  With `client_resend_interval_ms = 30000`, none failed.
- **Cause:** `ScanOperation` repeated a request after 250 ms although the node still had it, and asked the backups too.
- **Fix:** A request is late only after three times the latency of the node's last page. A late primary is first asked only for its
  log positions, which cost no scan, so a paused node collects no duplicates.
- **Tests:** `FlowControl.QueuedListingsAreNotResent` and `SlowScan.PageIsRequestedOnceFromTheLatePrimary`. The tester's three cases pass:
  2,000 concurrent listings through the library and through a gateway, and a node's pause of 3 s at half of the capacity.
- **Cost:** Directly after a slow page, a listing turns to the backups of a hung primary later.
