# The tail of requests while a zone is down

## Problem

On 360 hosts without a zone, GET and PUT p99.9 were 2 to 4.5 times their limit. A request then needs both remaining members, and a tenth of the hosts lose 30 to 65% of their time.
The goal is 1.5 times the limit in every window of 10 s, with no more messages.

## The model

`ZoneTail` in `capacity_test` is one run of it: 30 nodes at the usual load, 120 clients, 180 µs for each packet. `StealTime` stops whole hosts in log-normal stalls: one for 60% of the time,
two for 30 to 40%, and the others for about 8%. `EchoFloor` gives the limit, as the slower of two echoes. With 60 nodes it matches the hosts' counts: a node receives 969 messages a second,
and 1,159 without the zone (the hosts: 958 and 1,167). Traces and counters were temporary patches.

A client sends each node only three to six messages a second. **So what it has seen itself is always late.** Most of what follows comes from that.

## Where the time went

| Period | The slowest 0.3% of the requests |
| --- | --- |
| Steady PUT | All had a stalling primary, and waited 15% of their time for the window. The write passes that host's queue twice, as the floor's does. |
| The first seconds without the zone | Gets waited 90% of their time for the window. The stalling host had a backlog of 600 messages after 0.7 s, and no spare capacity to drain it. |
| Later | 60% were gets that waited for an echo from a demoted host. They were within 1.2 times the limit. |

The backlog was optional work. In the first second the stalling host received 1,690 messages, against a capacity of 1,100. Of those, 440 were probes and 190 hedges; a demoted host got 730 hedges.
The failed nodes lose their primaries after 100 ms, but are marked down only after 900 ms. In between, hedges that needed a failed backup went to the live one too, and the group's failover waited behind them.

## Options

GET and PUT p99.9 in ms over the first 2 s, as the mean of 12 seeds. The limits were 340 and 610 before, and fall with the backlog, to 180 and 290. Each row includes those above it.

| Change | GET | PUT |
| --- | --- | --- |
| Before | 1,094 | 1,118 |
| No hedge while a backup is later than the primary. No report of a late write beside a late backup. Reads that wait for the window start no probe. An echo replaces late witnesses. | 552 | 633 |
| A node's peers together probe it 40 times a second for hedged reads, instead of five times each | 505 | 616 |
| A single slow node is not paced for 4 s, and its waiters leave in batches | 375 | 529 |
| The same, after other changes to the tree | 297 | 428 |
| A node that has just lost its primaries counts as silent | 253 | 340 |

The changes overlap, so removing one gains less than adding it first. These are the figures of each by itself:

| Change | Test | Without | With |
| --- | --- | --- | --- |
| The hedge rule alone | First 3 s, six seeds: GET p99.9 | 1,068 | 687 |
| The probes and reports alone, with a forwarder's filter that was later dropped | The same | 1,068 | 771 |
| The hedge rule | `SlowWitness`, failover: GET p99.9 | 970 to 1,150 | 80 to 90 |
| Handovers as a hint | The same | 570 to 810 | 80 to 90 |
| No pacing, and batches | First 2 s, 12 seeds: GET, PUT p99.9 | 313, 400 | 262, 351 |
| An echo replaces an only witness that is 50 ms late | `SaturatedMember`, 12 seeds: the worst PUT p99.9 | 3,207 | 664 |
| A stall delays the next probes | A host at 72% steal that serves connections in random order, six seeds: PUT p99 | 880 | 540 |

The witness rule had used only the delay of reads. A node that has lost its primaries without a demotion gets no reads, so it took 800 queries a second at 100% utilization.
Without pacing, fewer requests count as throttled (15 to 58% at a saturated node, and up to 19% elsewhere). So `SaturationDetector`'s threshold fell from 50 to 30%. That had no clear gain by itself.

**No rule of confirmation changed.** The delays and the hint only choose between a query, an echo and a hedge, or postpone one. Each still counts only if it was sent after the read began.

## Result

Six new seeds, in windows of 10 s. A cell has the mean in ms, then the mean limit, and the worst seed's ratio. *After* includes this round's changes to demotions.

| Window | | GET p99 | GET p99.9 | PUT p99 | PUT p99.9 | Messages a node sends |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | Before | 21, 71, 0.4 | 61, 210, 0.4 | 114, 121, 1.1 | 394, 389, 1.1 | 963 |
| | After | 21, 58, 0.5 | 62, 176, 0.4 | 95, 96, 1.1 | 299, 309, 1.1 | 952 |
| First 10 s | Before | 286, 197, 1.7 | 769, 382, 3.0 | 374, 351, 1.3 | 892, 650, 1.8 | 842 |
| | After | 90, 74, 1.3 | 199, 156, 1.4 | 114, 118, 1.0 | 254, 237, 1.2 | 837 |
| Next 10 s | Before | 89, 74, 1.3 | 181, 158, 1.4 | 97, 116, 1.0 | 205, 241, 1.0 | 820 |
| | After | 77, 62, 1.3 | 178, 160, 1.4 | 80, 93, 1.0 | 189, 213, 1.0 | 819 |

**On 60 real hosts the goal is not met.** These are single runs with 120 clients, from the calmer half of the load hosts. They had the changes to demotions too, but not the [fix of the resends](bugs/resends-keep-a-primary-slow.md).

| p99, p99.9 | Before | After, two runs | Their limits |
| --- | --- | --- | --- |
| A tenth of the hosts lose 40%: GET, first 10 s | 246, 557 | 234, 508 and 201, 451 | |
| PUT, first 10 s | 360, 705 | 295, 557 and 303, 492 | |
| GET, later | 197, 459 | 176, 434 and 184, 459 | About 140, 350 |
| Only natural steal: GET, first 10 s | 90, 328 | 58, 221 and 40, 92 | 22, 45 and 27, 38 |
| GET, later | 46, 129 | 28, 94 and 37, 82 | 14, 38 and 24, 39 |
| Steady PUT | 30, 102 | 41, 152 and 37, 164 | About 25, 55 |

One run of an earlier build was far worse than any of these (first 10 s: GET 754, 2,294). One of its hosts had become very slow, and the resends are the likely cause.

## What stands in the way

- **A host that is short of CPU delays the node more than the floor's probe.** On the hosts, 98% of the slow steady puts were one attempt at such a primary, with no wait for the window.
  The node's loop was preempted for most of its busy time. We infer that the small probe process is scheduled sooner. The model has one queue for both, and so shows no such gap.
- **Two members must each handle a message for each read.** Echoes are shared only for each peer, which has 12 to 24 such reads a second. So a demoted host still got 600 to 700 a second, and sharing begins only at a delay of about 50 ms.
- **A write cannot avoid its primary.** Backups that acknowledge to the client would save the second pass through its queue, for two more messages. Not built.

## What failed

| Idea | Result |
| --- | --- |
| No window at all | The backlog moved into the host, and grew: the next 5 s had a GET p99.9 of 330 to 430 ms, against 120 to 310. |
| Batches for every node | An overload's goodput rose by 18 to 42%, but its p99 with 150 clients was 600 ms, against a limit of 300. |
| No pacing for any node, with batches | That p99 was 1.4 s. |
| A forwarder drops probes while its own is unanswered | No gain above the noise. |
| A hedge only if the backups take half of the primary's time | No gain, and the steady p99.9 rose from 67 to 78 ms. |
| One late query marks a backup as slow | One stall then cost a second of hedges and witnesses. In `SilentRack`, reads waited over 10 ms beyond their floor in 8 of 18 seeds. With two queries it is 4 of 18, and 1 without any of these rules. |
| Inferring a failed node from the changed groups alone | By reading the code: when a zone returns, every other node loses roles. The hint now requires that the node has no primary left. |

Wrong guesses: we expected the echo's second round trip, or a stalled backup that closes a healthy primary's window, to be the main cause. In the model neither was.
On hosts with long stalls, 81% of the slowest gets did wait for an echo, but they were within 1.2 times the limit after the first 10 s.
