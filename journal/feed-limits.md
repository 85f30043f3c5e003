# The limits of replication and events that remain

Each limit that the manual states was examined: can it be removed, and does the operator learn of it?

| Limit | Why it remains | How it is reported |
| --- | --- | --- |
| Another store applies a request long after it has accepted it. | S3 has no call that cancels an accepted delete or completion, and no condition that every store checks. Only comparing again repairs it. | `replication status` now counts the keys that will be compared again. It showed nothing before. |
| After `feed_max_bytes`, a rebuild or a loss, the destination is wrong until a sync. | After a rebuild or a loss, only an operator knows which site is right. For a full backlog, the bound is unavoidable, because uploads must go on. The sync could then start by itself, and that was not built. | The replication is incomplete, `status --wait` fails, and the health warns. The return no longer needs that sync. |
| A loss or a rebuild loses a webhook's events. | An event is a row beside its object, so it is lost with the same copies. | The health warns until `feed clear-gap`. |
| Another store cannot hold some keys. | Encoding them would give the application other keys after a failover. | The key stays pending, the last error names it, and the replication is incomplete. |
| The destination loses an object, or someone writes to it. | Only reading the whole destination finds that, which is a sync. | **It is not reported.** The status assumes that the replication is the only writer. |
| An event arrives again after later ones of its key. | The network can delay a request beyond any lease, and only the webhook can refuse it. | Not by the status, because the sender cannot know. Each event has a `sequencer`. |
| A purge leaves the destination's noncurrent versions. | The sites have different versions, and the replication's key has no right to destroy any. That is what protects the second site from a wrong delete. | `picket purge` now names each destination. |
