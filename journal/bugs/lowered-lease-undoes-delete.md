# After `feed_lease_ms` was lowered, a late copy undid a delete

A model tester of release 0.5.0 lowered it from 30 s to 6 s while a body was delayed, and restarted the gateway and the primary. The new primary waited only for the new value.

A grant now [lasts at most 30 s](long-lease-outlives-remove.md), and a new primary waits at least that long. Keeping the former value in the map would miss a value from a node's own file.
The cost: a setting below 30 s no longer shortens the wait after a change of primary.

Test: `ReplicationFeed.LoweredSettingShortensNoWaitForEarlierLeases`.
