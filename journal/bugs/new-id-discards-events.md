# A notification with a new `Id` lost its pending events

A model tester of release 0.5.0 put a configuration again with only another `Id`. The call succeeded, and 20 pending events never arrived. The monitors matched subscriptions by name.

A new configuration now takes over a replaced one with its destination, preferring an equal filter. One that keeps its `Id` keeps its events for a new destination too.
Refusing the call while events are pending would need a reading of every group, and would fail at random on a busy bucket.
The cost: an event that is repeated after the change has the new `configurationId`.

Test: `Feed.ChangeKeepsTheBacklogOfAnUnchangedNameOrDestination`.
