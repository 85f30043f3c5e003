# Healthy reads of photos were hedged

- **Found by:** a model, when quorum reads became the default.
- **How it showed:** 20 reads of 1.2 MB took 24 requests.
- **Cause:** The hedge delay is a percentile of the reply time, and at least 2 ms. Lease reads stayed below that minimum. A quorum and
  a disk read together exceeded it now and then, by a fraction of a millisecond, although the body needs 10 ms anyway.
- **Fix:** The hedge delay has a margin of 1 ms for each MB of large bodies in the mean read, up to 2 ms.
- **Test:** `LargeReadTest.HealthyReadIsOneRequest`, now with 300 reads.
- **Cost:** A client that reads large bodies hedges up to 2 ms later.
