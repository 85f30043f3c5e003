# A group whose primary changed every few seconds did not replicate its pending keys

- **Id:** K63
- **Found by:** Earlier work on the feed, by a model. Three random seeds [demoted a node without end](endless-demotions.md).
- **Cause:** A new primary could not know which rows its predecessor had leased, so it waited one `feed_lease_ms` before it offered a key with an earlier row (F8).
  Each further change started that wait again.
- **Fix:** A primary commits a no-op before it leases its first inherited row, and its activation entry says that it will. Each replica remembers when it appended the
  activation entries since the last such no-op. A row's wait counts from the first of those that follows it.
  That history is only in memory. A restart, a snapshot, a truncation, a split or a loss discards it, which means the full wait as before.
- **Tests:** `ReplicationFeed.EarlierRowIsDeliveredWhileThePrimaryKeepsChanging`, which was the expected failure, and `KeyThatChangesInEveryIntervalIsDeliveredRepeatedly`.
  The three `SecondNewPrimary` scenarios each fail under one weakened rule.
- **Cost:** One more entry for each interval that inherits rows of a replication, and up to two ticks before their first lease. It needs feature version 6.
- **Limit:** Held rows are still trimmed only after 35 minutes in one interval, so each round of deliveries repeats them.

## Considered on paper

- Count the wait from the first of several activations, without the no-op. The primaries in between may have begun to lease by their own count, which no successor can see.
- Grant shorter leases early in an interval. The successor needs a lower bound for the start of that interval, which it may have missed, and it would still wait about one period.
