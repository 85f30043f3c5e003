# A window for recovery

[recovery-pauses.md](recovery-pauses.md) has the controller that this extends. Its windows of 100 ms are now
called periods.

## Problem

A rate says nothing about the queue. When the disk slowed down, or the rate overshot, all eight slots of 4 MiB
waited in it ahead of the clients' puts. And on a saturated node the pauses found the latency just as high
without recovery, so the controller restored its rate.

## Options

A window alone cannot go below one body, which saturates a core on tmpfs and a disk that several nodes share. So
the rate stays, as the pacing within the window.

The model of `recovery_window_test.cc` has one FIFO disk of 1 GB/s, 100 puts of 1.2 MB a second, and bodies of
4 MiB. The steady PUT p99 is 3.3 ms. Each cell has the p99 in ms, as the median and the worst of 20 seeds, and
the median share of the disk that recovery used. "Noise" makes a fifth of the syncs 50 ms longer.

| Controller | One node | Noise | Disk 4× slower | Six nodes on the disk | Noise | Disk 4× slower |
| --- | --- | --- | --- | --- | --- | --- |
| Rate only | 7.0 (7.2), 0.57 | 80 (81), 0.67 | 271 (310), 0.34 | 9.6 (76), 0.36 | 163 (182), 0.62 | 1,155 (1,511), 0.61 |
| A window of 30 ms of the rate | 6.9 (7.1), 0.56 | 80 (82), 0.69 | 115 (122), 0.16 | 10.3 (55), 0.39 | 137 (167), 0.72 | 163 (936), 0.33 |
| A window that grows while it is the limit (chosen) | 7.0 (7.2), 0.57 | 80 (82), 0.68 | 115 (135), 0.16 | 10.2 (46), 0.43 | 142 (172), 0.70 | 217 (1,274), 0.30 |
| The same without pauses | 7.0 (7.6), 0.61 | 53 (53), **0.00** | 103 (130), 0.07 | 9.1 (9.4), 0.32 | 53 (53), **0.01** | 89 (218), 0.10 |
| It shrinks by 0.9 and not 0.6 | 7.0 (7.2), 0.57 | 80 (82), 0.68 | 160 (246), 0.22 | 10.7 (74), 0.41 | 154 (197), 0.65 | 691 (1,403), 0.52 |
| It is at least 9 MiB | 7.0 (7.2), 0.57 | 80 (82), 0.69 | 115 (135), 0.17 | 9.6 (50), 0.36 | 140 (165), 0.71 | 341 (884), 0.43 |

**The pauses stay.** Without them, noise stops recovery. They cause the worst seeds on a shared disk, probably
because a node that pauses alone takes the others' work for noise. Restoring the rate only to the geometric mean
after such a pause cut 46 ms to 28, and cost up to a tenth of the rate under noise. It was not taken. The
[next controller](recovery-tail-limit.md) restores no rate at once.

## On processes

`t5-media` and `t5-media-noise` with `media_replicas_per_node=500` and `media_load_factor=0.05`: eight nodes copy
1.2 GiB on one disk, at a load average of 13 to 70 on 32 cores. The runs are short and noisy, and are seconds
until the cluster is clean. The unthrottled time was 2.7 and 3.1 s.

| Controller | Without noise | With noise |
| --- | --- | --- |
| Rate only | 8, 11, 11, 13, 14, 17 | 18, 19, 20, 25, 26 |
| 30 ms of the rate, and no second request to an overdue source | 13, 19 | 33, 41 |
| The same without pauses | | 25, 47 |
| A growing window, and no second request to an overdue source | 14, 18 | 34 |
| The same without pauses | | 55 |
| A growing window (chosen) | 14 | 24, 35 |
| It shrinks by 0.9 | 13 | 14, 28 |
| It is at least 9 MiB | | 28, 34, 45 |

Without noise, PUT p99 stayed within 1.5 times its steady value in all but two runs, one with a window and one
without. **With noise, a window made the copy about 1.5 times slower, and the cause was not isolated.** In the one
run that was traced, the rate was fully used until most nodes had finished. Every variant misses T5's rate at
this size, where the start at 8 MiB/s and the snapshots take much of the time. `t5-recovery` stayed at the floor
with and without a window, in one run each.

Holding back requests to an overdue source was removed: at low rates every request is overdue, merely because its
source paces it.

## A saturated node

Latency cannot show that work harms a node that is late anyway, so the loop's busy time decides. It includes the
time for which the kernel or another process preempts the loop. The floor of 2 MiB/s is 300 small bodies a second,
as many as a node's usual requests, so it falls to an eighth. The deadline's rate and snapshots do not. This was
tested only in the simulator.
