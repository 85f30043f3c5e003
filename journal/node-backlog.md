# The bodies in flight from one node

## Problem

A client's window limits all of its large bodies together, to what its link carries in 500 ms. Nothing limited the share of one node.
A node with a narrow link, or with the popular photos, collected most of the window. Its reads waited for seconds, and the reads of idle
nodes were refused. Hedges did not help: the node still delivered over a quarter of its share, and duplicates have a budget of 2%.

All figures are single runs of the simulator: six nodes, photos of 1.2 MB, 20 s of open-loop load. One node's link has 100 Mbit/s, the others
have 200, and each client's has 1,000.

## Reads

A client now measures each node's rate. While the bodies in flight from a node exceed 500 ms of it, a read asks that node only for the
version, and another replica for the body. If all replicas are busy, the order is as before. So no read waits in a new queue.

A cell has the reads served, the reads that timed out if any, and the p90 and p99 in ms of those whose primary is the narrow node.

| Limit | 60 reads a second, 70% at that node | 120 a second (an overload), 17% there | The same from 8 clients |
| --- | --- | --- | --- |
| None | 422 of 1,228; 1,669, 2,302 | 1,836, and 15 timeouts; 5,506, 9,362 | 2,016; 2,866, 3,868 |
| **500 ms** | All; 568, 784 | 2,116; 1,308, 1,498 | 2,343; 1,584, 2,352 |
| 250 ms | All; 287, 372 | 2,126; 2,397, 2,721 | 2,413; 2,483, 3,185 |
| 125 ms | All; 267, 546 | 2,183; 4,166, 5,356 | 2,432; 2,532, 3,543 |

The guess was that a shorter limit is better. In an overload it marks every node as busy, and then no longer tells the narrow one from the others.

**The cost** is a second round trip for a diverted read, and a map lookup for each read.

## Writes are unchanged

Only the primary can take a write, so a limit would need a queue for each node, with its own rules for refusals and for silent nodes. It was not built.

| Puts a second | Result for the narrow node's groups |
| --- | --- |
| 40, and only that link is limited | The map changes once. p90 29 ms, and no refusal. |
| 20 | p90 794 ms, and no refusal |
| 40, which overloads all links | p90 2.0 s, against 1.3 s for the other groups |
| The same from 8 clients | p90 7.1 s, against 5.7 s. No put timed out. |

The last row is slow on every node, so a limit for one node would not repair it. Its cause is not traced. A primary may queue 32 MiB for each backup,
which takes seconds on these links, and a client with five calls a second is slow to see an overload.
