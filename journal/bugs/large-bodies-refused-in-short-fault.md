# Large bodies were refused during a short fault

- **Found by:** A model, in the partition case of `test_bulk_lane_faults.py` under TSan.
- **How it showed:** Puts failed with `kOverloaded`, "would wait too long". In the simulator, with disks that need 50 ms and a rack that
  is frozen for 4 s, 263 of about 1,200 puts of 70 kB were refused, although each would have succeeded within 5 s.
- **Cause:** Slow commits keep the transfer window small. The bodies for a silent node filled it, and the queue behind them grew like that of an overload.
- **Fix:** The window sheds nothing until it has delivered the bytes that queued up while transfers stalled, or while it admitted none.
  A body that can no longer arrive in time is still refused.
- **Test:** `ShortFaultTest.QueueOfLargeBodiesIsNoOverload`.
- **Cost:** If a real overload coincides with a fault, calls wait longer for their refusal: up to three quarters of their timeout.
- **Not changed:** A cluster that lacks the CPU for its load gives the same message.
