# After a rebuild, coded groups never repaired a fragment

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Two members of a group restarted during an ordinary `monitor rebuild`, and its primary kept running. The
  holders then refused every list of that group. With the code 1+2, three disk replacements 20 s apart lost 3 of 3 objects.
- **Cause:** The rebuild recorded a loss in its first epoch, and left it to a separate condition to start an interval. The
  group's entries kept their old epoch, and a holder refuses a list from before a loss.
- **Fix:** `record_loss` starts the interval itself. A new leader also starts one for each group that release 0.5.0 has stored
  in that state, so the upgrade repairs such a cluster. The cost is one more peering of those groups.
- **Test:** The simulator checks every map for a loss after its group's interval. `Rebuild.GroupWhosePrimaryKeptRunningRepairsItsFragments`
  fails with `loss_keeps_interval`. `SoleMonitorTest.StartsAnIntervalForAStoredLossThatHasNone` has the stored map.
