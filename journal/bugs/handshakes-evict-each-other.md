# Open: a restarted server finishes no TLS handshake of thousands of clients

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** After an orderly restart with 3,000 to 5,000 idle clients, a monitor or node stayed saturated until the clients were
  stopped. 1,000 clients with TLS, or 4,000 without, reconnected within 4 s.
- **Cause:** At `net_max_unauthenticated_connections`, the transport closes the oldest handshake, after its expensive step, and its client
  retries within 200 ms. With a higher limit, all handshakes advance in turn, and all time out.
- **Possible fix, not tried:** Stop accepting while a few hundred handshakes run, evict only silent ones, and let clients back off.
- **Expected failure:** `HandshakeLimit.KnownIssueNewConnectionDoesNotEndAHandshakeInProgress` shows the first cause. The second depends on
  CPU time, and has no test.
