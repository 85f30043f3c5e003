# A waiting node with a stale map discarded the writes of an accepted loss

Found by a tester (a model), before release 0.4.0.

- **How it showed:** `accept-loss` ran while the node reached its peers but no monitor. It skipped the blocks with the only
  copy of 10 puts.
- **Cause:** One successful sync of the map counted for the whole wait.
- **Fix:** Each round syncs the map after its last reply.
- **Tests:** `test_waiting_node_needs_a_map_newer_than_the_replies`.
- **Cost:** A waiting node sends the monitors one query each second.
