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

## Sharing a re-copy

A node serves half of the groups that it shares with a lost rack. With 32 peers drawn from 14 racks, some node has 8 in one
rack, and that node sets the time of the re-copy. On the other side, a lost copyset of 13 groups went to one receiver.

| Option | Verdict |
| --- | --- |
| A cost in the initial placement only | 1.4 times the mean for a new cluster, and nothing for one that exists or grows. |
| Choosing sources by load, without moves | Receivers already prefer the source with fewer of their own requests. That cannot help where both members of a copyset are busy, and it was not measured further. |
| A limit for each node and rack, as a cost in every step, and swaps for what remains | Chosen. A single move would take 13 replicas from a node whose band is 16 wide. A swap between two copysets keeps every load and every peer count. |

The figures are the busiest node over the mean, for the worst of 4 racks, at 600 nodes in 15 racks with 40,000 groups. They
come from the placement function, with each source serving half. No data was copied.

| History | Sources, 0.4.0 | With the cost | With swaps too (replicas swapped) | Mean peers |
| --- | --- | --- | --- | --- |
| New | 3.61 | 1.37 | 1.37 (0) | 30.8 |
| Placed by 0.4.0 | 3.61 | 3.61 | 1.37 (12,167, or 10%) | 30.7 |
| Grown from 150 nodes in the same racks | 4.13 | 1.47 | 1.44 (26) | 28.9 |
| Grown from 5 racks, one at a time | 4.83 | 1.78 | 1.44 (6,275) | 31.2 |
| After 200 replaced disks | 4.19 | 1.44 | 1.44 (0) | 34.3 |

Each receiver now has a budget: half a copyset, or 1.3 times the mean. For a lost disk, the busiest receiver went
from 2.0 to 1.08 times the busiest source. For a rack it went from 1.83 times the mean to 1.27. A mean for each rack gave 1.81
after growth, because a new rack sits at the low edge of its band.
I expected the halved copysets to add peers without bound. They level off at 35, because a new disk takes both halves.

Ten percent of a cluster's data must not move at an upgrade, so the leader swaps 0.2% of the replicas in a step, when nothing else moves.
The worst case is a limit that falls just below three copysets: the 14th rack took 7,400 replicas, and 14,410 more were swapped.

The limit is never below one copyset above the mean. So the ratio is 1.77 with 25 racks and 3.3 with 100 (0.4.0: 4.6 and 13.2).
There the busiest source serves half of one or two copysets, which is no more than after the loss of one or two disks.

## A disk that returns

A rack that returned after its mark-out got arbitrary groups, and erased its own. The plan now starts by giving each node the
replicas that it still holds: as a member that a move is replacing, as a former member, or as a stray.

A prototype only put the former member back into the plan. It copied nothing in an idle cluster, and 1.23 times the rack's bytes
under many writes. I guessed that writes made a second member look incomplete, which turned the prototype off. That was wrong: it
applied to all 611 candidates. The cause is the rule that a planned move waits for every body. A disk that has missed no write
is complete at once. One that has missed writes holds its 8 slots while it fetches them. Meanwhile its other groups miss
further writes, and its replacements go on copying whole groups that they are about to give up. A learner now takes over as soon as it lacks
fewer bodies than the member that leaves.

The figures are fractions of the rack's bytes, copied after its return. The cluster had 30 processes in 15 racks and 40,000 objects of 4 KiB.
Recovery was throttled until 20 s after the return. Each row is one run.

| Writes a second | Missed in 30 s | Prototype: by the rack, by others | Now: by the rack, by others |
| --- | --- | --- | --- |
| 0 | 0 | | 0.00 in all |
| 300 | 0.23 | 0.57, 1.66 | 0.27, 0.00 |
| 1,000 | 0.75 | 1.77, 2.02 | 0.91, 0.53 (before the last two fixes below) |

| Attempt | What went wrong |
| --- | --- |
| Choosing the member to displace by load and peers | After a finished re-copy it was often an original member. 5,149 of 7,956 replicas ended elsewhere than before, and 1,663 swaps followed. The leader now remembers who replaced whom. |
| One pass over the candidates | The first node of a rack returns to a share that is too large, and gets other groups. Those moves then blocked its own: 0.15 copied in an idle simulation, and 0 with repeated passes. |
| A new plan after each cancelled move | Each plan started and cancelled a few more moves, about 60 plans in all. |

## Weights and the 85% limit

The limit guarded a drain and a mark-out, and no other cause of moves. It is now an input of the plan, as a largest replica count
for each node, and is checked again when each move starts. The count is never below what the node holds. Shedding above 85% was
rejected: a file that another program writes for a minute would start moves, and so would an upgrade.

Weights are computed at boots, not continuously, and only for nodes that joined or changed their disk at feature version 5.
The first version took the capacity from the store, which assumes 1 GiB until its first query returns. On real processes, one node
of 15 got a weight of 0.004. The server now reads the size before the store opens.
Weights in terabytes were rejected, because a new node would get 16 times the share of nodes that have weight 1.

## Zones

A zone is optional, not 0 by default. With a default, a cluster that gets its zones rack by rack would have three as soon as two racks
were labelled, and each of those racks would be given a replica of every group. Adding three zones to 600 nodes moves 31,740 replicas; about
31,600 share a zone.

The 12 hours apply only if fewer than three zones are left. With four zones the data has a separate place, and a zone of one host would
otherwise wait 12 hours for every failure.

A silent zone's racks were found one after another: 300 ms and 5 epochs, in simulations of 30 and of 150 nodes. Probing the whole zone after
stalls in two of its racks gives 200 ms and 4 epochs. A zone with over a third of the nodes also counted as "no outlier", which turns fast handovers off.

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

## A rack returns one node at a time

The first node of a returning rack got its full quota at once, which included groups that its neighbor held. With two nodes 300 ms apart,
11% of an idle rack's bytes were copied. The plan now waits until no node of an incomplete rack has returned for 2 s, and nothing is copied
(`ReturningIdleRack`). Nodes that return further apart still cause some copying.

## A lost member was not replaced after space was freed

Seed 34834 did not converge on commit 5f2c756. Its disks were nearly full when node 1 was declared lost, so the plan left that node among
a group's targets. A lost node has a new incarnation, so the group counted as misplaced, and the planner looked for new space only while no
group was misplaced. The first guess, that zones were the cause, was wrong. Now only a running move defers that check, and the status says
that no node can replace the member (`ALostNodeIsReplacedOnceTheOthersHaveSpace`).
