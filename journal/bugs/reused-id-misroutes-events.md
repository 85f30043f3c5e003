# A reused `Id` sent a webhook's pending events to another destination

A model tester of [the fix for a new `Id`](new-id-discards-events.md) inserted a configuration in a list whose `Id`s are numbered by position. The old destination got nothing, and the new one got its events.

The name was matched first. Now the destination and the filter come first, then the destination, and the name last.
Two configurations that are replaced by one needed [another fix](merged-webhooks-lose-a-backlog.md).

Test: `Feed.ReusedNameLeavesTheBacklogWithItsDestination`.
