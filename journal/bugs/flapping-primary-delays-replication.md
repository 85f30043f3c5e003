# A group whose primary changes every few seconds does not replicate its pending keys

Open. `ReplicationFeed.EarlierRowIsDeliveredWhileThePrimaryKeepsChanging` is its expected failure.

A new primary cannot know which rows its predecessor has leased, so it waits one `feed_lease_ms` before it offers a key with an earlier row (F8).
Each further change starts that wait again. Nothing is lost, the lag shows the delay, and other keys and webhooks do not wait.

Considered on paper:

- Count the wait from the first of several activations. The primaries in between may have begun to lease by their own count, which no successor can see.
- Grant shorter leases early in an interval. The successor needs a lower bound for the start of that interval, which it may have missed, and it would still wait about one period.
- Commit an entry before a primary leases its first earlier row, so that a successor without that entry keeps counting. That works, but it adds state to the log,
  which snapshots and splits must carry. It was not built.

Three random seeds demoted a node every few seconds without end, and never trimmed their held rows: see [endless-demotions.md](endless-demotions.md).
