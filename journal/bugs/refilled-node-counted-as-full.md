# A refilled node counted as full while its old files were protected

A model tester of release 0.5.0 gave a node with a half-full `body_dir` an empty `data_dir`. For days after the refill, its groups refused puts
whenever any group of the cluster was down, and for a moment after each restart.

The refill removed only as many old files as it needed, so the device stayed full of them. Their space counted as free only while the monitors
released them, which they revoke while any group lacks copies, and which each boot must obtain anew.

Once all of the node's groups are complete and the monitors allow the erasure, the node now removes old files until the device is below the
[fill limit](../fill-limit.md) with them. The others stay for an eighth of `store_erase_time_ms`, as before. The cost is that up to 15% of the
device's old files go earlier. Puts that take all of the remaining 15% during one outage are still refused.

Test: `SpaceGuard.RefilledNodeTakesPutsWhileAnotherGroupIsDown`.
