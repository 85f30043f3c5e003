# A dead webhook with many subscriptions saturated every node

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** 1,000 subscriptions in 250 buckets had pending events. Three nodes stayed at 96% CPU, and the median get of another
  bucket took 98 ms instead of 0.44 ms.
- **Cause:** `StreamTable::on_tick` updated every stream that was not empty, every 100 ms. There is one for each subscription and group:
  66,000 on each node.
- **Fix:** A stream that waits for a consumer gets no tick, and one tick visits at most 1,024 others. The survey of the index runs every 100 µs per stream,
  so every 7 s here. The streams are sorted by group, which is the order in which surveys and reports visit them.
- **Cost:** With over 5,000 streams, a new primary finds its stored events later. With over 1,024 that wait for a retry, that retry can be late by 100 ms for each 1,024.
- **Measured,** in two runs on a busy machine: 9 to 20% CPU, and a median get of 0.3 ms. Before the new order, it was 9 to 32%.
- **Still open:** The p99 of gets was 63 and 102 ms, and one run had two demotions. Each report to the monitors still sums every stream in one iteration,
  because `replication status` relies on its being current.
- **Test:** `ResourceBounds.StreamsWithoutAConsumerAreNotUpdatedAtEachTick`.
