# Epochs and demotions on hosts that stall

## Problem

On 360 hosts that lost 6 to 9% of their time at the median and 65% at worst, release 0.5.0 had 46 epochs in the steady 30 s. It demoted 74 nodes in 7 minutes, and
handed over 250 times in 10 minutes. After a failure, the last new primaries took 3 to 4 s. The goals were one epoch a second, no healthy node demoted,
no flapping, and the last new primary within twice its limit.

## Method

The capacity model, with a temporary variant of `StealTime` whose stalls are longer. A host's steal fraction `f` is log-normal, with a median of 7% and a cap of 65%.
Part of it is drawn again about once a minute. Its stalls are log-normal, with a median of 2 ms + `f` × 20 ms and a sigma of 1.1. Each build gets the same stalls.
A node has a third of the usual requests and twice the cost of a packet, so the median host is 44% busy.

The model's rates of handovers and mark-downs are about those of the 360 hosts. A later trace on 60 calmer hosts had far shorter stalls: there, 40% of steal came
in slices under 10 ms. So each change also ran on those 60, partly with a process that takes 40% of every tenth host in bursts.

## Does a demotion help?

The first guess was that the detectors were too eager. 90 nodes, 160 s, seed 1, the code of 0.5.0:

| Detectors | PUT p99, p99.9 (ms) | GET p99.9 (ms) | Epochs | Changes of primary |
| --- | --- | --- | --- | --- |
| None | 206, 1,047 | 75 | 16 | 240 |
| Only fast handovers | 151, 654 | 92 | 79 | 1,781 |
| Only demotions | 131, 493 | 69 | 30 | 609 |
| Both | 109, 360 | 73 | 71 | 1,599 |

The worst host with primary roles sets the p99.9, so **the demotions were too few and too late**. The handovers were the noise. Most hit a host with 5 to 25% of steal
after one long stall, and the return of its roles then took three to five epochs. The hosts with 60% had a queue, which exempted them from both.

A change of primary is cheap: the group was active after 23 ms at the median, 127 ms at p99 and 260 ms at most (629 changes, in the third row). An epoch that
changes no group costs each reader one message, and no request waits for it. That was read in the code, not timed.

## Changes

[late-demotion-of-stalling-hosts.md](bugs/late-demotion-of-stalling-hosts.md) and [resends-excused-a-saturated-primary.md](bugs/resends-excused-a-saturated-primary.md) list those that demote sooner, and [needless-epochs-and-demotions.md](bugs/needless-epochs-and-demotions.md) the others.

The model, before and after. Both builds have the client of 0.5.0, and the second lacks the rules for lossy links and resent writes. Each row is one run.

| Nodes, seed, period | PUT p99, p99.9 (ms) | GET p99.9 (ms) | Epochs a second | Changes of primary |
| --- | --- | --- | --- | --- |
| 600, 1, from 10 to 20 s after the load began | 544, 7,403; **174, 726** | 936; **177** | 2.5; **0.9** | 956; **544** |
| 600, 1, from 40 to 70 s | 162, 725; **153, 582** | 141; **119** | 2.3; **0.9** | 3,010; **1,002** |
| 90, 1, from 20 to 180 s | 109, 360; **112, 340** | 73; **69** | 0.44; **0.29** | 1,599; **872** |
| 90, 2, the same | 156, 879; **149, 657** | 123; **114** | 0.49; **0.28** | 1,792; **958** |

In the first 10 s, while 20 of the 600 hosts were demoted, the new code had 2.6 epochs a second. One later period of 10 s had 12 epochs, and one 11.

The changes were measured in steps, not each alone. 90 nodes, seed 1:

| Build | PUT p99.9 of the first 30 s (ms) | From 20 to 180 s | Epochs then |
| --- | --- | --- | --- |
| 0.5.0 | 1,219 | 360 | 71 |
| Longer noise, pacing, lasting backoffs; a large surge still excuses 100 ms | 1,003 | 353 | 39 |
| Also no excuse by a surge, and three times the slots | 472 | 295 | 51 |
| Also ten times the median (chosen) | 471 | 340 | 47 |

So the last step costs latency in this model, whose median host stalls for about 7 ms a second. On the 60 hosts, the limit stayed at its floor outside overloads.

On those hosts, four preloads demoted no node, and two of 0.5.0 beside them three each. With every tenth host 40% short of CPU, the steady PUT p99 and p99.9 were
39 and 109 ms, and 48 and 320 ms, against 254 and 721 ms. Without that, they were 40 and 139 ms, and 37 and 152 ms, against 31 and 102 ms.
Those builds also had the client's changes of this release, and the hosts' own noise differs from run to run.

## What failed

| Attempt | Result |
| --- | --- |
| After a rise of the load by half, subtract 100 ms from each second's stalls. | It was meant for the closed loop of a preload, in which every run on hosts had demoted three nodes. One or two were still demoted, and the model's PUT p99.9 in the first 30 s rose from 454 to 1,003 ms. The hosts' counters then showed the cause: excused nodes counted as zero, which held the limit at its floor. The weakest hosts were excused, and average ones demoted. |
| No excuse, and the usual five times the median. | The limit then rose to 65 to 96 ms, but three preloads still demoted 0, 2 and 5 nodes, with up to 152 ms. Near saturation, equal hosts differ tenfold. |
| Nodes that have reported a queue do not count towards a failed rack. | When 120 clients connect at once, their TLS handshakes stall every node, and three nodes of a rack of four hand over. But a rack that fails a second after a rise of the load then took 424 ms instead of 250 at most (`FailedRack`). |

## What stands in the way

**The last new primary is no faster.** A group without one member needs both others, so its failover waits for the worse host. In each run that we read, the last groups shared one host with 65% of steal.

| Failure, in the model | Groups active: median, 90%, last (ms), before | After |
| --- | --- | --- |
| A rack of 600 nodes | 210, 290, 1,280 | 210, 310, 1,800 |
| A rack of 120 nodes with more steal, four seeds: the last | 500, 950, 410, 1,050 | 1,100, 350, 730, 1,070 |
| A zone of 90 nodes with the leader, seed 1 | 320, 380, 460 | 290, 350, 460 |
| The same, seed 2 | 250, 560, 2,220 | 270, 420, 2,220 |

A run of 360 nodes with 0.5.0 reproduced the 3.8 s. That host was saturated, had not been demoted in 30 s, and even became the new primary, which cost a second change.
Earlier demotions address that case, but not a stall. On the 60 hosts, the last node had its new primaries 0.53 to 0.79 s after a zone and the leader failed, in both builds.

- Hosts that stall for about a second are still marked down, 6 times in 70 s among the 600, against 7 before. Each costs two epochs. Not tried: a longer timeout for a demoted node.
- The health stays `warning` while any host is demoted. In the model, 45 of the 47 demoted hosts lost over a quarter of their time, so we left that.
- Epochs for handovers, severe outliers and mark-downs are not paced, so far beyond 600 such hosts they alone would exceed one a second.
