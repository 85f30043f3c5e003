# A zone's loss on 600 hosts

## Question

Does the main job hold with default settings when each client has 600 links, the top key has its real rate, and 13,000 primaries move at once?
One machine cannot answer that. Its 32 cores carry a twentieth of the peak beside 600 processes, and 400 nodes then peer on the same cores.

## The run

One run of `zone_loss.toml` on a00b78b, with temporary log lines for each large map and each activation. Nothing was lost or wrong, and T1, T3, T5, T7 and T19 were all missed.
Steady GET p99.9 was 401 ms (floor 234), and PUT p99.9 950 (471). Without the zone, GET p99.9 was 7.3 s for 20 s, and 3,784 requests failed.
[The last section](#the-second-runs-figures) has the figures of [the second run](#the-second-run-the-monitors-could-not-see-saturation). Two rehearsals had shown little of that. 600 processes at a twentieth of the load missed only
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

**A side effect.** Beside a host that only stalls, other groups' reads then took 15 to 23 ms longer at p99.9. We blamed the second round trip of a shared echo, and let primaries
defer echoes only after two late ones. That helped little, and the saturated case rose to 54 to 859 ms. The cause was the client's window, which took the wait for an echo for the primary's queue.
Such a read now counts like a write, and the excess is 4 ms again.

**Not chosen: no hedge through a demoted backup.** The first second still floods the weak host with hedged reads, so that second's p99.9 is about 1.4 s. Without those hedges, a
smaller case fell from 514 to 381 ms, and its next second from 758 to 98. But 8% of these hosts were demoted, so 15% of the groups could not avoid a stalled primary.

## Idle clients had too many hedges

`BusyRelays` stayed saturated after a stall of 200 ms in two of nine seeds. Each of its 2,000 clients began with 64 hedge tokens and gained one a second, and hedges were a third of the nodes' messages.
A client now begins with 4 and gains one in 10 s; its reads earn the rest. Twelve of twelve seeds recover.

## The relays were saturated

In the first 30 s, the six busiest relays took 436 to 666 requests a second. Their hosts were 6 to 27% idle, and the median host 32%. Relays with 130 to 200 requests were mostly 15 to 42% idle.

A relay combines at most its rate times its interval, so a lower rate needs a longer interval or more tiers. `LargeClusterRelays` has 130 nodes, 200 clients and 3,200 reads a second.
One run each. A cell has the key's median and p99, and the other keys' PUT p99, in ms, then the busiest host's utilization.

| Rate of a relay, fan-in, longest interval | 200 µs a packet (median host 36%) | 330 µs (65%) |
| --- | --- | --- |
| 600, 6, 12 ms (before) | 10, 16, 6; 68% | 262, 419, 222; 100% |
| 300, 4, 14 ms | 18, 33, 6; 56% | 31, 64, 24; 93% |
| 250, 4, 16 ms | 22, 37, 6; 51% | 32, 85, 23; 89% |
| 200, 3, 12 ms | 19, 33, 6; 54% | 33, 62, 21; 91% |
| 200, 4, 20 ms, and a top tier of at most four | 28, 46, 6; 50% | 39, 61, 19; 84% |
| **200, 4, 20 ms** (chosen from 128 nodes on) | 26, 44, 6; 48% | 34, 59, 18; 83% |
| 36,000 reads a second on 360 nodes: before | 22, 33, 7; 72% | 95, 166, 166; 100% |
| The same, chosen | 42, 62, 8; 55% | 56, 90, 23; 89% |

The chosen row leaves the most capacity, also on the members. **It is a trade-off:** on hosts with spare capacity, the key's latency doubles or more, and misses T7's limit in the left column, which 3,200 reads a second met before.
Choosing by the relays' load would get both. But the backlog is outside the process, and a control loop was too risky before the only repeat.

## An epoch cost the leader a packet for every reader

The loop of the leader that lost its term at the rack's return had no iteration above 128 ms, so the process had not stalled. Its host spent about 240 µs of CPU on each message, and lost 17% to steal time.
Three epochs began within 170 ms, each with about 600 notices. Readers then ask the notice's sender for the map after 20 ms, and the leader again after 60 ms.
At the zone's failure, the leader sent 197 MB in 5 s, and its followers 9 to 66. We infer that heartbeats waited behind those packets. Nothing recorded that queue, so a stall of the host's network is not excluded.

| Change | Test | Before | After |
| --- | --- | --- | --- |
| A ping names the reader's map source. With more than 256 readers, only those of a silent monitor get a notice. | `MapDistribution`: 800 readers, 200 µs a packet, a rack fails and returns. Seeds 1 to 5. | An election in all five. The first leader sent 4,200 to 11,000 messages. | None. 3,100 to 3,400 messages. |
| A reader asks the leader after 60 ms only if a monitor announced the epoch, and otherwise after 300 ms. | `AsksTheLeaderEarlyOnlyForAMapThatAMonitorAnnounced` | One copy from the leader for each reader that waits 60 ms | None. The effect on a cluster was not measured separately. |
| `packed_primaries`, for readers whose build has feature version 5 | 13,430 changes in 40,000 groups, applied to a `MapStore` three times | 189 KB, 1.2 to 1.6 ms | 27 KB, 0.12 to 0.25 ms |

A delta applies to any map from its base on. So a group is packed only if no epoch in between changed its members, which equal records at both ends do not show.

## The second run: the monitors could not see saturation

The second run had all changes above, on other hosts. Its clients logged the attempts of each request that took over 500 ms.
**It was worse than the first:** 20,181 requests failed without the zone. So the demoted witnesses had been only one cause.

From 5 to 60 s after the failure, 86% of the logged requests above 1 s had spent most of that time waiting for the client's window. Ten primaries had 57% of them.
Each of those hosts lost 23 to 33% of its time to other tenants and was 0 to 5% idle, against 17% at the median. They had 85 to 131 primaries, and none was demoted.
Two more runs of the zone's loss followed on the same hosts. The hosts' steal time moves by the minute, so single runs rank the variants only roughly.

| Variant | Failed requests | Logged requests above 1 s | Hosts under 2% idle |
| --- | --- | --- | --- |
| As above | 20,181 | 47,100 | 12 |
| A client asks no witness that it sees as congested, if that is the only backup. Such a node gets as many queries as reads. | 630 | 27,800 | 10 |
| Also: during a large failure, load excuses a queue for only 2 s, and saturated nodes have 30 more slots | 321 | 17,600 | 7 |

**Two wrong guesses** led to the last row. We thought that the surge excused the queues, and that stalling hosts had taken all 60 slots. But at most 45 running nodes were demoted, and
one host stayed 1% idle for the whole minute with up to 142 primaries. The hosts that were demoted throughout were 20 to 29% idle. We infer that the windows hold a saturated node's queue near 40 ms, which is
no outlier where every host stalls. The monitors' inputs were not recorded. That variant was dropped.

**Not built: handing over only some primaries.** With two members, the other one is the witness of each read, so both get the same number of packets. Only a demotion changes that.

The backlog is in the clients, and each request already says whether its client is throttled. Nodes now report that share, and `SaturationDetector` demotes by it.
`SaturatedMember` in `capacity_test` has 30 hosts that all stall, and 200 clients. It reproduces the tail of seconds. A cell has the least, median and largest of five seeds, in s.
The figure is the worst p99.9 of three periods of 4 s, from 4 s after a third of the nodes paused.

| One host's cost, load | Neither | Only the client's rule | Only the detector | **Both** (chosen) |
| --- | --- | --- | --- | --- |
| 1.6 times, 0.8 | 0.13, 8.3, 9.6 | 0.16, 0.38, 1.3 | 0.13, 0.81, 1.3 | 0.16, 0.19, 0.48 |
| 1.6 times, 0.95 | 8.5, 9.9, 9.9 | 0.30, 1.1, 8.9 | 2.7, 6.7, 9.8 | 0.48, 0.74, 1.1 |
| 1.35 times, 1.05 | 9.5, 9.6, 9.9 | 0.56, 3.5, 5.8 | 8.2, 9.1, 9.5 | 0.35, 1.2, 3.5 |
| Equal hosts, 1.1 | 0.96, 5.7, 8.4 | 0.86, 0.94, 4.4 | As neither | 0.80, 0.87, 4.4 |
| Equal hosts, 1.25 | 5.3, 6.9, 7.8 | 3.7, 5.2, 6.6 | As neither | As the client's rule |

With a limit of a quarter of the nodes instead of an eighth, one run of equal hosts demoted three, and its p99.9 was 0.6 to 1.8 s.
The detector has not run on hosts, so its threshold of 50% is unchecked there. The first 4 s still have a p99.9 of 0.4 to 3.5 s in the model.

## Open

[request-tail.md](request-tail.md) continues with the first seconds of the failure, the PUT tail and the hot object's primary.

| Observation | Evidence | Not tried |
| --- | --- | --- |
| The top key's median was 70 to 140 ms without a fault. It has 1.8% of the reads, and so sets the p99: 168 ms, against 90 without it. | Its relays were saturated. The model now has 34 ms, which still misses T7's limit. | Fewer relays while their hosts have spare capacity. |
| The zone's failover took 1.3 s at the median group. | The election ended after 0.48 s. The map left 0.39 s later. It reached the median node 0.16 s after that, and took 26 ms to apply. | |
| The election was slow. | The needless election 27 s earlier probably raised the timeout. That one's likely cause is removed, but only in the model. | |
| The map was sent 2.4 times to each reader, and took 16 to 26 ms to apply. | It is a seventh of the size now. A reader still asks a peer after 20 ms. The time of the nodes' and clients' handlers for a map was not profiled. | Packing the monitors' own log entry. |
| PUT p99.9 is twice its floor without a fault. | In the second run, 17% of the logged writes had mostly waited for the window, and the others for an answer. The median node retransmitted 0.03% of its segments. | A trace at the primary. |
| The hot object's p99 was 1.7 s in the second run, and 0.19 s in the first. | The top relays waited for its primary, whose host lost 24% of its time and was 9% idle. They also asked the backups, and we did not trace why that did not end the wait. | |
| 8 to 10% of the nodes were demoted, and the run had about 1,500 epochs. | The reasons that were read named stalls or queues. | |
| A rack's re-copy took 94 s. | With zones, only the other 160 nodes of its zone receive. Each group had 1.5 MiB, and a snapshot is charged 4. | Charging a snapshot by its rows. |

## The second run's figures

`zone_loss.toml` has 15 racks in three zones, 200 clients and 205,000 requests a second. The build was commit 678d3efb, with a log line for slow requests.

The median node host was 64% busy before any fault, and its process 14%. It lost 4 to 12% of its time to other tenants, and the worst hosts 44%.
All 9.0 million uploads were read back, the 927,000 sampled operations were linearizable, and a scrub found no mismatch. Latencies are in ms.

| Situation | Result | Floor | Target |
| --- | --- | --- | --- |
| No fault: GET median, p99, p99.9 | 5.4, 152, 393 | 3.7, 50, 187 | The floor: **missed** |
| No fault: PUT median, p99, p99.9 | 10, 287, 754 | 21, 121, 347 | The floor: **missed** |
| No fault: nodes demoted in 30 s | 51 | | None: **missed** |
| A rack pauses: GET and PUT p99.9 | 344 and 655. No error. | 116 and 209 | 786 and 854: met, because the steady tail is long |
| The same: the slowest PUT; epochs | 2,088; 18 | | 1,000; 5: **missed** |
| A zone pauses: see below | | | **Missed** |
| The minute after its return: p99.9 of each 10 s | GET 246 to 1,901, PUT 524 to 2,490 | GET at most 210, PUT at most 374 | The floor plus 150: **missed** |
| One object has 38,200 reads a second, from 198 clients: its p99 | 1,704. No error. | 44 | 163: **missed**. Its primary's host lost 24% of its time. |
| The same: the other primaries' GET and PUT p99 | 72 and 229 | 44 and 76 | 227 and 430: met |
| A rack is re-copied, with 49,000 thumbnails on each node | 97 s. GET p99 238, PUT p99 418. No error. | 55 and 97 | 227 and 430: **missed** for GET |

A zone then pauses with the monitor leader, while a CDN's cache is empty. The target is no error, at most 8 epochs, and a p99.9 within 150 ms of the floor in each 10 s.
It is **missed**. The run was repeated twice on the same hosts, with a pause of 60 s instead of 120 s. Each row is one run, and none marked a node out.

| Build | GET p99.9 of each 10 s in the first minute, in s | Floor, in s | Failed requests | Epochs in the first 10 s |
| --- | --- | --- | --- | --- |
| 678d3efb | Over 0.1% fail for 30 s. Then 7.9, 3.9, 2.8 | 0.16 to 0.26 | 20,181 | 11 |
| Its clients ask no congested witness, as in 0.5.0 | 4.3, 4.6, 5.1, 5.0, 3.2, 1.9 | 0.15 to 0.23 | 630 | 10 |
| Its monitors also demote saturated nodes, by a rule that 0.5.0 does not have | 2.9, 2.0, 1.7, 2.7, 2.8, 3.4 | 0.22 to 0.33 | 321 | 23 |

About ten hosts, which lost 30% of their time, were saturated and caused most of the slow requests. Release 0.5.0
[demotes such nodes](../docs/monitors.md#slow-nodes) by another rule, which had then run only in the simulator.
