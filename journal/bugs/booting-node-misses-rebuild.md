# A rebuild waited for a node that was running

- **Found by:** The first random seeds that rebuild the monitors: 2 of about 50.
- **How it showed:** The rebuild said that a running node had not supplied its state, until that node was restarted. `--force` would have omitted its copies.
- **Cause:** The monitors were lost after the node's boot reply, and before its map. The node then sent neither a boot request nor a report.
- **Fix:** It repeats the request until it has the map, and drops a reply whose boot the rebuilt map lacks.
- **Test:** `Rebuild.NodeThatLacksTheMapOfItsBootTakesPart`.
