# Witness reads and re-copies on 40 one-core hosts

## Questions

On one machine a packet costs a tenth of what it costs on these hosts, and no node stalls by itself. So only separate hosts can answer:

1. Does a node's host need at most 70% of the CPU that it needs with 0.4.0, and is p99.9 at or below the floor (T1)?
2. Is GET p99.9 through a rack's pause within twice the steady one (T3)? With 0.4.0 it was 418 ms.
3. What do hot objects cost now that relays are deleted (T7)?
4. How fast is a rack's re-copy under load (T5)? The last run reached 1.7 MiB/s for each node.

40 nodes are the fewest at which a node has its production count of 32 peers.

[The results page](../docs/results.md#40-nodes) has the final runs. This file has the experiments before them, on d77fed5.
Latencies are in ms.

## The hosts

At any time, 3 to 7 of the 40 node hosts lost 40 to 65% of their time to steal, and the median host lost 5%. The floor's GET p99.9
was 77 to 363.

**Wrong guess: choosing hosts helps.** We measured the steal time of 54 node hosts and 9 load hosts under a synthetic load, and kept the best
40 and 6. Within two minutes, four of those were above 35%, and in the next run other ones were.

**Six load hosts were too few.** A client sends two requests for a read now, and a host's tunnel has one thread. In four runs of 30 s, the worst
load host had a median of 5, 46, 10 and 29, against 7 with 0.4.0, and its floor had the same median. That host then set the p99 of the whole run.
`hot_objects.toml` has 15 load hosts for that reason. The tables below use only the load hosts whose floor had a median below 4.

## Asking both witnesses

Alternating runs of 30 s, with 150 clients. Each cell has the range over the load hosts.

| Witnesses | GET p99 | GET p99.9 | The floor's p99.9 | The median node host's CPU, % |
| --- | --- | --- | --- | --- |
| One, and the other after 1 ms | 18 to 26 | 72 to 78 | 198 to 248 | 39.7 |
| Both | 11 to 42 | 43 to 80 | 206 to 411 | 42.2 |
| One | 12 to 28 | 42 to 63 | 53 to 229 | 38.6 |
| Both | 18 to 19 | 76 to 88 | 217 to 290 | 43.4 |
| 0.4.0's echo | 37 to 42 | 76 to 92 | 114 to 148 | 53.5 |

Both witnesses cost 9% more CPU, and gain nothing that shows above the noise. Rejected. A temporary trace in the client printed the requests and replies
of every slow read. Of 22 sampled reads above 60, 19 had waited for a group with **two** stalled members, or for one that was changing its primary.
A second query at once saves 1 ms of those 60. The other three were not hedged, probably because a backup's window was full.

## A rack's pause

While a rack of five is silent, three groups in five have two members, and a read needs both. So its tail is that of the worst host, and no
request can avoid it. In steady state a read does avoid it, which is why the ratio of the two misses T3.

| Run | Reads above 60 (100 in the second run) during the pause | Of which the only witness was one host | That host's steal time, % |
| --- | --- | --- | --- |
| First | 827 | 479 | 55 |
| Second | 1,603 | 708 | 61 |

Those are lower bounds, because a read that asks for an echo names no witness. Only 6% of these reads began in the first second, so the failover
is not the cause. Both hosts had already lost their primary roles.

| Idea | Why it was not built |
| --- | --- |
| Ask for the echo sooner than after 50 ms | The echo goes to the same host. |
| Let a monitor be the witness | It must confirm its leadership for each batch, and five monitors would take the reads of 60% of the groups. |
| Let the primary answer alone while a backup is marked down | That backup can return and form a later interval with the other one. |

## Hosts that stall keep their primary roles

PUT p99 was at or above its floor. One host lost 55% of its time for 25 s, and was the primary of 245 of the 527 puts above 60. Its queue
delay, a median, stayed below the limit. These are samples of 5 s of all nodes, from five runs:

| Mean lateness of a node's timers | Samples | Steal time, % | Writes | Of which above 64 within the node |
| --- | --- | --- | --- | --- |
| Below 1 | 1,047 | 5 | 229,883 | 180 |
| 1 to 5 | 159 | 25 | 28,640 | 405 |
| Above 5 | 75 | 50 | 10,245 | 1,021 |

Nodes already reported that lateness, to explain other delays. Its average over 5 s is now a signal of its own, with a floor of about 6 for each
timer. A single report is too noisy, and each is capped, so that two pauses of any length demote nobody.

## A rack's re-copy

Unthrottled and without load, 13.2 MiB/s for each node (11 s). Under load, with 99,000 replicas on each node, it took 108 s, or 1.4 MiB/s. The
following runs have 79,000, and one run each. The latencies are those of the two load hosts that were usually the best.

| Rate | Time, s | GET p99: steady, first 22 s | PUT p99 |
| --- | --- | --- | --- |
| Steered | Over 63; 23 groups remained | 11 to 12, 121 | 43 to 54, 184 to 221 |
| A snapshot costs 1 MiB, not 4 | 61 | 7 to 10, 107 to 111 | 42 to 44, 193 to 209 |
| Also: saturation takes three periods, and an unused rate can recover | 46 | 48 to 72, 109 to 113 | 109 to 135, 188 to 197 |
| Also: the floor is 70% of the peers' rate, up to 8 MiB/s | 40 | 12 to 27, 55 to 57 | 76 to 80, 139 |
| Fixed at 12 MB/s | 27 | 12 to 17, 55 to 57 | 53 to 57, 104 to 115 |

The third row's two changes were merged. They were measured only together on hosts, and each has a unit test that fails without it. The
cheaper snapshot gained little, and its run had the only errors: one client refused 101 calls for a host that was 81% busy or stolen. The floor from the
peers gained no more than the noise, and would override a node that is really overloaded.

A log line for each period of 100 ms showed where the time goes:

| Phase | Observation | Cause |
| --- | --- | --- |
| The first 5 to 12 s | The rate falls from 8 to 2 to 4 MiB/s. Periods without work are as late as those with it. | The failure itself raises the latency, and the reference is from before it. Only pauses correct that. |
| The middle | 4 to 6 MiB/s are copied. Periods that use more are no later. | |
| The last half of the time | A tenth of the groups remain. | The hosts with the most steal time stay at the floor. Each had 42 to 163 "saturated" periods, where a median node had 1. |

We concluded from these runs that T5's latency could not hold at any rate, because a rack's pause alone had a GET p99 of 60 to 200. That was true only
of those hosts: it held in all three final runs.

## The final runs

They used a79e4c42, which also has relays, on other hosts with 15 load hosts.

| Miss | Cause | Not tried |
| --- | --- | --- |
| The node host's CPU is 75% of 0.4.0's, against 70%. | Packets. A node receives 930 messages a second: about 330 reads and writes, as many witness queries, 170 for replication and 90 heartbeats. Its process uses 10.7 of the 40 points; the rest is the tunnel and the disk's threads. | Asking the second witness later, estimated at 2%. Preferring a witness whose reply is not yet acknowledged, estimated at 3% with 150 clients and at nothing with 10,000. |
| The pooled p99.9 is up to 1.2 times the floor. | A client cannot avoid its own host. In the worst run, one load host of 15 had 104 of the floor's 137 probes above 100 ms. At the median load host, GET p99.9 was below the floor in every run. | |
| GET p99.9 in a rack's pause is 2.5 to 3.4 times the steady one, at the median load host. | Groups with two members, as above. | |
| The re-copy takes 66 to 68 s, against 13. | After 30 s, 96% of the groups were clean. In the first run one receiver, the busiest host, then installed 29 snapshots in 35 s at a rate of about 3 MiB/s. Each is charged 4 MiB, for a group with 2.4 MiB of bodies. | Charging a snapshot by its rows. Moving a slow receiver's pending groups to others. |

**Witnesses cost the client.** A load host needs 29% of its two cores, against 22% with 0.4.0, and the steady floor was higher in two of the three pairs of runs.

With the two changes to the controller, the snapshot's cost matters more than it did above: at 1 MiB, one run took 37 s, within both limits of the latency.
That default was not changed, for lack of time to repeat the one-machine scenarios that chose 4 MiB. It does not matter for groups of production size.
With the default cost, the merged changes took the rate only from 1.4 to 1.8 MiB/s, on different hosts.

The signal for stalls has no measured gain on hosts, because the noise between runs is larger. One host lost half of its time for 30 s and still kept its roles. That was not traced.
