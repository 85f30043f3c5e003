# Slow-disk detection

## Problem

T2's hardest case is a disk on which 1% of the syncs are 300 ms late. At 40 to 130 syncs a second that
is 0.4 to 1.3 events a second, and the node should be demoted within 10 s. No mean, median or p90 shows
it. Overload, and stalls that hit all disks together, must demote nobody.

## Design

Nodes report the largest and the median latency of the last second, unfinished operations included.
The leader counts *events*: samples above a floor and 5 times the median node's. A sample is judged
half a second late, against each peer's worst value of the last 2 s, because reports of a shared stall
do not arrive together.

## Options

Time to demotion in `monitor_test`, 100 simulated runs each, with late syncs as a Poisson process:

| Rule | 1.26 late syncs/s: median, p90, worst | 0.4 late syncs/s |
| --- | --- | --- |
| Three events in 20 s, at least 1.4 s apart | 5.5, 7.5, 10.0 s | 9.5, 17.0, 37.0 s |
| Also two events of twice the limit in 10 s (chosen) | 4.0, 5.5, 8.5 s | 7.0, 15.0, 23.5 s |

At 0.4 a second, up to a quarter of the runs still miss 10 s. No rule that waits for a second event
can do much better: 9% of 10 s periods hold fewer than two. Demoting on one event would punish any
healthy disk for a single stall. The miss costs clients nothing, since a quorum of two and the hedged
read mask the disk from the first request.

The first rule had a second flaw. Reports overlap, so one stall of 1.5 s appeared in 2.5 s of samples
and counted twice; with two events sufficing, that would have demoted it. An event now needs a normal
sample before it, or more time since the last one than a single operation can account for.

Not built:

- **Faster probing after a first event** would add evidence, and also stalls, to a disk in trouble.
- **Backups' acknowledgement latency.** A node that is merely busy with a hot object would look slow.

## Limits

On noisy hardware the peers set the limit: if the median node's worst sync in 2 s is above 60 ms, a
tail of 300 ms is not an outlier. That is intended, since the node is then not much worse than the one
that would replace it.

## A thousand disks make rare events common

With 1,000 nodes on one machine and one disk, 20 healthy nodes were demoted during a rack failure,
which also cost 12 epochs. A rule such as "two late syncs in 10 s" has a fixed false-positive rate per
disk, so its errors grow with the cluster. The required count now rises with the share `p` of other disks
that had an outlier in the window: it is the smallest `k` with `nodes * p^k <= 0.1`. On a quiet cluster
nothing changes.

## A stalled process looks like a slow disk

On 600 one-core hosts, nine healthy nodes were demoted. Three of them had 14 to 44% of steal time, and
three were saturated by a hot key. An operation's latency ends when the loop sees its completion, so it
includes every wait for the core.

| Option | Verdict |
| --- | --- |
| Steal time or pressure figures from `/proc` | Not built. They are Linux-only inputs that the simulator lacks, and each covers only one kind of stall. |
| The lateness of the node's 50 ms tick | Not built. It misses most of a 30 ms stall. |
| A 2 ms timer while an operation is unfinished; its lateness is subtracted | Chosen. It first fires after 5 ms, so a healthy disk rarely causes a wake-up. |

On 40 real hosts, through preloads and four times the peak, 3,912 operations took over 40 ms, and the
longest 303 ms. Without the stalls, the longest was 30 ms. A disk capped at 20 operations a second kept
95 to 99% of its latency, and was demoted in 3.3 s. With 1% of syncs 300 ms late, demotion on one machine
took 4.7, 3.4 and 4.9 s. The next run on 600 hosts demoted no healthy node.

The price is that a slow disk on a starved host looks faster than it is, by the share of the stalls.
