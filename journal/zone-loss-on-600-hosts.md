# A zone's loss on 600 hosts

## Question

Does the main job hold with default settings when each client has 600 links, the top key has its real rate, and 13,000 primaries move at once?
One machine cannot answer that. Its 32 cores carry a twentieth of the peak beside 600 processes, and 400 nodes then peer on the same cores.

## The run

One run of `zone_loss.toml` on a00b78b, with temporary log lines for each large map and each activation. [The results page](../docs/results.md#600-nodes) has
the figures. Nothing was lost or wrong, and T1, T3, T5, T7 and T19 were all missed. Two rehearsals had shown little of that. 600 processes at a twentieth of the load missed only
one window, because the monitors' election timeout was still raised from the start. 30 hosts missed three of 36 figures, by less than a third.

The median node host was 62% busy before any fault, against 41% on 30 hosts with 10 clients. Its process used 13 points of that; the rest was the network's tunnel, which charges for each packet.
With 200 clients and 600 nodes, no message shares a packet or carries another's acknowledgement. A tenth of the hosts also lost a quarter of their time to other tenants.

## Demotion did not relieve a saturated host

With a zone down, GET p99.9 was 7 s for 20 s, and stayed near 1 s. The busiest hosts had been demoted long before, and served about 100 reads a second. They still received
1,500 to 2,400 messages a second, where the median node received 1,130. A node that is the primary of no group is the only witness of all its groups.

`SlowWitness` in `capacity_test` reproduces that with one weak host of 24. Counting the messages to that host showed two causes.

| Seeds 1 to 3, from 6 s after the failure | GET p99.9, ms | PUT p99.9, ms |
| --- | --- | --- |
| Both changes | 56, 57, 62 | 45, 46, 49 |
| Without the first: a client asks no demoted witness. If there is no other, the primary asks for an echo, which all waiting reads share. | 2,004, 1,424, 1,909 | 2,824, 2,005, 2,452 |
| Without the second: a late write is not reported to the only backup. Those reports were 60% of its messages, and got healthy primaries demoted. | 3,584, 3,836, 403 | 6,588, 8,208, 1,153 |

The first change also matters without a failure. A client asks each of 600 nodes about once a second, so its own samples expire before they can show which witness to avoid.
Neither change has run on hosts.

**A side effect.** Beside a host that only stalls, other groups' reads then took 15 to 23 ms longer at p99.9. We blamed the second round trip of a shared echo, and let primaries
defer echoes only after two late ones. That helped little, and the saturated case rose to 54 to 859 ms. The cause was the client's window, which took the wait for an echo for the primary's queue.
Such a read now counts like a write, and the excess is 4 ms again.

**Not chosen: no hedge through a demoted backup.** The first second still floods the weak host with hedged reads, so that second's p99.9 is about 1.4 s. Without those hedges, a
smaller case fell from 514 to 381 ms, and its next second from 758 to 98. But 8% of these hosts were demoted, so 15% of the groups could not avoid a stalled primary.

## Idle clients had too many hedges

`BusyRelays` stayed saturated after a stall of 200 ms in two of nine seeds. Each of its 2,000 clients began with 64 hedge tokens and gained one a second, and hedges were a third of the nodes' messages.
A client now begins with 4 and gains one in 10 s; its reads earn the rest. Twelve of twelve seeds recover.

## Open

| Observation | Evidence | Not tried |
| --- | --- | --- |
| The top key's median was 70 to 140 ms without a fault. It has 1.8% of the reads, and so sets the p99: 168 ms, against 90 without it. | Its six relays got 450 to 540 requests a second each, on hosts that had room for about 200. | More relays with less load each, in a large cluster. Today more than six need a second tier. |
| The zone's failover took 1.3 s at the median group. | The election ended after 0.48 s. The map left 0.39 s later. It reached the median node 0.16 s after that, and took 26 ms to apply. | |
| The election was slow. | A rack's return had caused one 27 s earlier, which probably raised the timeout. The zone's return caused another. | Sending maps to returning nodes from their peers only. |
| The map of 167 KB was sent 2.4 times to each reader. | A reader asks a peer after 20 ms, while the monitor's copy is still queued. Peers delivered 44% of the first copies. | A change of primary needs 2 bytes, and takes 14. |
| PUT p99.9 was 0.9 s without a fault, twice its floor, and up to 5 s in single seconds after the zone's return. | Not traced. GET p99.9 was 0.3 s then. | |
| 8 to 10% of the nodes were demoted, and the run had about 1,500 epochs. | The reasons that were read named stalls or queues. | |
| A rack's re-copy took 94 s. | With zones, only the other 160 nodes of its zone receive. Each group had 1.5 MiB, and a snapshot is charged 4. | Charging a snapshot by its rows. |
