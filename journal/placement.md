# Placement and moves

## Problem

600 nodes hold 120,000 replicas. Each should be within 5% of its share, a change should move little
more than it must, and a node should have about 32 peers and never more than 64, after any history of
changes. Peers cost heartbeats and add triples of nodes whose joint loss destroys a group. Too few
peers are bad as well: a failed node's primaries and recovery land on them.

## Options

| Option | Verdict |
| --- | --- |
| A hash function, as CRUSH | Not built. With 200 replicas a node, the standard deviation of a random assignment is 7%. A seeded random assignment of 150 nodes has more than 90 peers a node. |
| Fixed copysets, replaced whole | Not built. A copyset is 13 groups, 6.5% of a node's share, so one of them is already outside the tolerance. |
| Local search over copysets, from the current members | Chosen. The map lists the members anyway, so placement need not be a function of the group id. |

A step replaces one node in up to 13 groups of one copyset. Replicas that must move go first. Then
nodes above 56 peers drop their lightest peer, and nodes outside ±4% pull or push groups. A step must
bring one node closer to that band and take none out of it, so the search ends, and a balanced
assignment is a fixed point. The 8 peers between 56 and 64 are slack for groups in transit; the peer
count during a move is not itself enforced or measured.

## What failed

The first cost function only charged for new peers. It met the limit easily, and that was the bug:
peer sets shrank with every change. Growing from 6 to 12 nodes left copysets so isolated that
primaries could not be balanced (36 against a share of 33.3). The cost is now quadratic around 32 on
both sides, and a step is capped at one batch.

| Mean peers (`map_test`) | Charging new peers only | Quadratic around 32 |
| --- | --- | --- |
| 600 nodes, a rack out and in again | 26.0 | 30.8 |
| 150 nodes after 200 random changes, 3 seeds | 21.9 to 22.4 | 31.7 to 32.3 (fewest 21, most 43) |

## Movement

| Change, 600 nodes and 40,000 groups | Replicas moved | The change's own share |
| --- | --- | --- |
| A node out | 195 | 195 |
| A node added | 194 | 200 |
| A rack out | 8,072 | 8,072 |
| The rack in again | 7,799 | 8,000 |
| 200 random changes of 150 nodes, worst of 3 seeds | 27,768 | 28,397 |

Less than the share moves because a node is filled only to the edge of its band. Creating 40,000 and
then 120,000 groups and checking both took about 1 s together on a busy machine, so placement runs on
a background thread.

## Primaries

Balancing primaries is a flow problem, solved by shortest chains of handovers. The preferred primary
is replicated state and ignores whether nodes are up. Had a new leader derived it from the current
primaries, it would have rebalanced the survivors in the middle of a rack failure, and T3 allows one
change for each group.

Replica targets are not stored. A new leader plans from the members and learners, which gives the same
result for a balanced cluster and continues the moves under way.

## Moves

There are no change requests. A primary's report names its interval and the boots that it saw, and the
leader acts on it only if they match its draft of the map. One member is replaced at a time, so the
primary can always be in both sets; if it is the one to leave, it hands over first.

A slot covers the learner phase only. A lost member is replaced as soon as the learner has the
metadata, which restores three-way writes for all groups quickly; the nodes' own budget then paces the
bodies. With scripted nodes that copy instantly, a rack of 40 in 600 is re-placed in 11 epochs, and the
leader's longest step takes 9 ms.
