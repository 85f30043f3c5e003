# Capacity seed 34 saturated a host before its trigger

- **Found by:** `make test`, after the fixes of release 0.5.0's bugs had changed the simulator's random draws.
- **How it showed:** At a planned 85% of the capacity, with weak and stalling hosts, one host was 100% busy, and the p99 of gets was 197 ms.
- **Cause:** The seed's own calibration. It scales the load by the busiest host's utilization in trials of one second, which a single stall changes. The same plan
  ran 1,700 calls a second with 0.5.0, and 2,400 after the fixes. Hedges then raised the saturated cluster's requests to 1.4 for each call.
- **The safety fixes of the read path cost nothing.** In the first trial of seeds 1 to 24, a node sent 480 messages a second with 0.5.0 and 482 with the fixes. The median get took 1.96 and 1.97 ms.
- **State:** The seed passes again, as the draws have changed. The calibration is unchanged, so another seed can miss in the same way. Refunding only the hedges
  that were answered in time did not lower the number of misses (11 against 12 of 300 seeds), and was dropped.
