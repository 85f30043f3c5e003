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

[late-demotion-of-stalling-hosts.md](bugs/late-demotion-of-stalling-hosts.md) lists those that demote sooner, and [needless-epochs-and-demotions.md](bugs/needless-epochs-and-demotions.md) the others.

## What failed

| Attempt | Result |
| --- | --- |
| After a rise of the load by half, subtract 100 ms from each second's stalls. | It was meant for the closed loop of a preload, in which every run on hosts had demoted three nodes. One or two were still demoted, and the model's PUT p99.9 in the first 30 s rose from 454 to 1,003 ms. The hosts' counters then showed the cause: excused nodes counted as zero, which held the limit at its floor. The weakest hosts were excused, and average ones demoted. |
| No excuse, and the usual five times the median. | The limit then rose to 65 to 96 ms, but three preloads still demoted 0, 2 and 5 nodes, with up to 152 ms. Near saturation, equal hosts differ tenfold. |
| Nodes that have reported a queue do not count towards a failed rack. | When 120 clients connect at once, their TLS handshakes stall every node, and three nodes of a rack of four hand over. But a rack that fails a second after a rise of the load then took 424 ms instead of 250 at most (`FailedRack`). |
