# Each primary expires its own objects

## The problem

One gateway applied the rules of a prefix: it listed every node for each page, and had 16 deletes in flight. The issue reported about
3,300 deletes a second for the whole cluster, against 25,000 writes. Its ages were objects, so full disks could not store them.

## The design, and where it departs from the plan

Each node runs an `Expirer` beside its reclaimer. It is an ordinary client. Running it inside the group's state machine would have saved the
loopback, but would need its own retries, request ids and fencing. As a client it is safe on a deposed or frozen node without any new rule.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a group's age row? | A `p` key of bucket 0 with an explicit hash, and the payload in its attributes. It has no body that could be missing, and the store needed no change. | A new key space, which every user of keys would have to learn. |
| How does a child inherit it? | The key contains the group's id. A child without a row reads its nearest ancestor's. | The plan: the split copies the row into both children. That is the only row with such a rule, and every replica would need it. One key for the range's start fails: the first child would go on writing it, and its versions say nothing about its sibling's. |
| Which version does a checkpoint name? | The row's own, which the put returns. | A query for the log's end. |
| Who knows when a rule first appeared? | The gateway that changes the rules copies each filter's epoch from the former document, on the condition that this is still stored. | The monitors do not parse rules. The age row could have 300,000 filters. |
| How do 0.4.0's ages go on? | Nodes only read those records. The age row notes when it first saw their present versions, and adds the time since. An old gateway that writes a record resets that sum, because it has added the time itself. | Converting the records needs a moment at which no old gateway runs. Adding the row's whole clock counts twice while one does (`gateway_time_counts_twice`). |
| In which order do versions go? | Objects in any order, 32 at a time. A marker only once a scan shows no older object. | The plan: oldest first. With 10 ms syncs that is under 100 deletes a second for one key, and tag filters break the order anyway. The order matters only for markers: without its marker, a deleted object could return. |
| When is a prefix scanned? | When the highest expired version of one of its rules has changed. In the simulator, 240 passes over 100 young objects scanned them under 20 times. | At every pass: 4 million rows on a node would be 7,000 rows a second for ever. |
| What if the monotonic clock jumps forward? | The clock is read every second, and a step of over 10 s counts as 0. | Trusting it, as the gateways did (`age_counts_clock_jumps`). The price: a paused process loses its pause. |
| From when does a restored object age? | From its promotion. | From its put, as in S3. The rule would then delete it again at the next pass. |

`x-amz-expiration` is `Last-Modified` plus the days. S3 rounds up to midnight, which here would name a time after the delete.

The first version ran all of a node's groups in one pass, so the slowest delayed the next pass of the others. Each group is now scanned after
its own age row was written, which also skips a group that is down.

## Measurements

`tools/measure_expiry.py`, on an idle host with 32 cores, with 10 ms syncs and a rule of 4 s. Old and new ran alternately, three times each.
The clusters of 3 and 9 nodes ran at the same time, on 8 and 24 cores. Each node got 500 puts and 2,000 gets a second.

| | Gateway, 3 nodes | Primaries, 3 nodes | Gateway, 9 nodes | Primaries, 9 nodes |
| --- | --- | --- | --- | --- |
| Objects left after 38 s, in seconds of puts | 24 | 4.7 to 4.8 | 33 | 4.7 to 4.8 |
| Expiries a second on each node, with a backlog | 222 to 225 | 964, 982, 1,959 | 45 to 47 | 942 to 966 |
| Put p99 without a rule, ms | 16.1 to 16.9 | 16.4 to 16.9 | 15.9 to 16.1 | 15.9 to 16.1 |
| Put p99 while every put expires | 16.9 to 17.4 | 17.4 to 18.4 | 16.9 to 17.4 | 17.9 to 18.4 |
| Put p99 with a backlog | 17.4 | 17.9 to 18.4 | 25 to 35 | 24 to 30 |
| Get p99 without a rule | 0.8 to 1.0 | 1.0 | 0.9 | 0.9 to 1.0 |
| Get p99 while every put expires | 1.5 | 2.0 to 2.5 | 1.1 | 1.5 to 1.6 |
| Get p99 with a backlog | 1.4 to 2.0 | 2.9 to 3.4 | 1.3 to 1.6 | 2.1 to 2.4 |

Expiry keeps up, and its rate grows with the nodes. **The gets miss both latency targets:** their p99 rises 1.6 to 2.5 times in the steady case, against
a target of 1.5, and up to 3.5 times with a backlog, against 1.2. With 9 nodes and a backlog, the puts miss too, as they did with the gateway.
The backlog's rate is close to the budget's floor of 1,024, so the budget cannot yield further. Two changes are untried: smaller batches than
32 deletes, and a higher cost for each delete. The latter would lower the rate of puts that expiry is sure to match.

## What it costs

- A change of primary loses the time since the row's last write, up to 10 minutes. The gateways' samples of other nodes' clocks had closed that gap. A new primary's
  intervals start at a 16th of that and double, so it records about half of a short tenure. Writing the rows every minute would take about 670 writes a second at 40,000 groups.
- A node keeps the reclaimer's thread and map while any bucket has rules.
- Between the stop of the last old gateway and feature version 5, nothing ages.
- The rows of groups that have split stay: one row each.
