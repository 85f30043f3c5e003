# Seeds with a feed hid endless demotions

- **Found by:** A model that reviewed the simulator.
- **How it showed:** Three seeds demoted a node every few seconds after their faults had ended, and each change of primary held a replication's rows again.
  The seeds therefore switched demotions off if rows remained after 10 minutes. That would have hidden any other endless demotion too.
- **Cause:** Some seeds have `slow_link_floor_ms=2`, which is their network's usual round trip, and `flap_backoff_ms=0`. A demotion then lasted 2 s, however often it repeated.
  With that backoff forced on every seed, 5 of 130 demoted one node again and again.
- **Fix:** A demotion within a minute of the previous one's end lasts 16 s, whatever the backoff is. The default backoff is longer in any case. The seeds no longer switch demotions off.
- **Test:** `StallingHostTest.DemotionsAreRareWithoutABackoffToo`.
