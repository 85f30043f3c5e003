# A restarted server finished no TLS handshake of thousands of clients

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After an orderly restart with 3,000 to 5,000 idle clients, a monitor or node stayed saturated until the clients were
  stopped. 1,000 clients with TLS, or 4,000 without, reconnected within 4 s.
- **Cause:** The listener had a higher priority than the handshakes, so it accepted far more than the loop could finish. At
  `net_max_unauthenticated_connections`, the oldest handshake was closed after its expensive step, and its client came again within 200 ms.
- **Fix:** The listener takes turns with the handshakes, so the rest wait in the kernel's queue. A connection that has waited there for half of the timeout
  is closed before any work is spent on it. At the limit, only a silent or stalled handshake is closed. Clients did not change, so those of 0.5.0 gain too.
- **Measured,** in single runs of one monitor on a busy machine: 2,000 clients were connected again after 6 s, and 4,000 after 18 s. Of two runs with 10,000, one took 52 s,
  and the other had reached 8,076 after 60 s. **That misses the goal of 30 s.** The rate is steady, at about 4 ms of CPU for each handshake.
- **What stands in the way:** 77% of that CPU time is the key exchange. The machine's OpenSSL configuration prefers P-384, whose three multiplications take about 1 ms each,
  against 0.04 ms for OpenSSL's default X25519. Picket keeps following that configuration, because it is the operator's policy. With X25519, the same profile
  suggests about 13 s, which was not measured.
- **Tests:** `HandshakeLimit.*`. All three fail without the fix.
