# One slow put made a client refuse later ones (history-5, workload-6)

- **Found by:** two testers (models), on the programs of 0.3.0.
- **How it showed:** After a put of 70 kB had met a slow disk, up to 7 of 8 concurrent puts on the idle cluster got
  `kOverloaded`.
- **Cause:** The transfer window took the commit's latency for the link's rate, and refused waiters by that estimate
  however old it was.
- **Fix:** After the link has been idle, the estimate refuses no waiter until a body has arrived. That body raises it at
  once, up to the initial rate.
- **Test:** `LargeWriteTest.BurstIsServedAfterOnePutMetSlowDisks`.
- **Cost:** On a slow link, the refusal of a burst waits for its first body.
