# What reads wait for while a rack is silent

## Problem

On 40 hosts, GET p99.9 in the 10 s after a rack's pause was up to 3.4 times the steady one ([the runs](witness-reads-on-hosts.md)). Does the protocol add to that?

## Method

The simulator, with 150 clients at the usual load: 40 nodes in five racks, or 36 in three zones. Three or four hosts stall for half of the time, 20 to 100 ms at once. The other
surviving hosts stall for 6 to 30 ms every 2 s. A read's **floor** is the time until two of its replicas run. Each figure is a p99.9 in ms, from one seed.
`SilentRack` in `scale_test` is a smaller form of this.

| | Steady | 10 s of the fault | Its floor | Latency above each read's floor |
| --- | --- | --- | --- | --- |
| A rack, no stalls | 1.0 | 3.4 | 0 | 3.5 |
| A zone, no stalls | 1.0 | 4.2 | 0 | 4.2 |
| A rack, stalls | 45 | 88 | 93 | 5.8 |
| A zone, stalls | 23 | 93 | 94 | 4.6 |

The floor counts a stall that begins within 1 ms of the read, so it can exceed the latency. Hedges, failover and peering add at most 6 ms. The rest is the stall of
one of the two remaining replicas, so no timer can remove it.

## Stalling hosts kept their roles

A surge excused a node's stalls for 30 s, or until they ended. The start of the load is a surge, and so is a rack's failure. Now load excuses stalls only while the node has a queue, or is hot.

| | PUT p99 before the fault | PUT p99.9 before it | PUT p99.9 in it | GET p99.9 in it |
| --- | --- | --- | --- | --- |
| A rack: before, after | 60, 19 | 88, 54 | 132, 98 | 88, 89 |
| A zone: before, after | 39, 2.7 | 80, 28 | 101, 119 | 93, 91 |

This may be why one real host kept its roles for 30 s. It was not repeated on hosts.

## Below the floor: not built

| Read rule | Its floor for a rack, and a zone | Why not |
| --- | --- | --- |
| Two replicas | 91, 97 | |
| The primary, and the monitors' current epoch if the witness is late | 41, 52 with the fix above; 87, 86 without | About 4% of the reads would ask the leader, or 7,000 a second on 600 nodes, while it handles the failure. Relays would have to share those queries. |
| The primary, and a node without data that the map names while a member is down | As above, or more | A later interval without the primary must hear that node, so two healthy replicas might not suffice. |
| Any one replica, and the monitors | 12, 22 | The same load, and a backup must prove that it has every committed entry. |
