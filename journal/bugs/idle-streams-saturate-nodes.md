# Open: a dead webhook with many subscriptions saturates every node

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** 1,000 subscriptions in 250 buckets had pending events. Three nodes stayed at 96% CPU, and the median get of another
  bucket took 98 ms instead of 0.44 ms.
- **Cause:** `StreamTable::on_tick` updates every stream that is not empty, every 100 ms. There is one for each subscription and group:
  66,000 on each node.
- **Possible fix, not tried:** Update a stream only on an event or at a due time.
- **Expected failure:** `ResourceBounds.KnownIssueStreamsWithoutAConsumerAreNotUpdatedAtEachTick` shows the cause, by counting the updates.
