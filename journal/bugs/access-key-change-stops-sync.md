# Creating an access key during a sync stopped the replication for good

A model tester of release 0.5.0 created an unrelated access key during an initial copy. With one gateway, nothing arrived afterwards.

A delivery needs a state that is as new as the map's `access_key_version`. The owner of a sync read the state only between syncs, and the sync waited for those deliveries.

The sync now runs beside the loop that reads the state each second. That costs the owner the one query a second that the other gateways already make.

Test: `Replication.SyncContinuesAfterAChangeOfAnotherDestination`.
