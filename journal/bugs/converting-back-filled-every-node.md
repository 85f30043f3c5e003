# Converting back to replicas filled every node

A model tester of release 0.5.0 set `erasure_code=replicas` in a cluster whose coded bodies did not fit as three copies. All six nodes ended over
90% full, and about a fifth of the puts got 507.

A conversion took its quota from all the space that the members had left for puts.

Each message between nodes now says how much of the sender's space lies beyond the [fill limit](../fill-limit.md), which takes up to 9 bytes. A
conversion leaves that alone, and the status says that the groups lack the space. It continues when nodes are added or objects are deleted.

Test: `SpaceGuard.ConvertingBackLeavesSpaceForPuts`.
