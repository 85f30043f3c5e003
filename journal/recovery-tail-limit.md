# Why a re-copy took ten times its limit

On 360 hosts, a rack's re-copy needed 4 s unthrottled and took over 60 s under load, with the disks 13% busy.
[recovery-pauses.md](recovery-pauses.md) and [recovery-window.md](recovery-window.md) have the controller that did that.

**Result.** On 60 one-core hosts it now takes 12.4 to 13.7 s, against 5.5 s unthrottled and idle. That is 2.3 to 2.5 times, and the goal is 2.

## What the receivers waited for

A temporary log line gave each node's latencies, busy share and rate for every period of 100 ms.

| Candidate | Finding |
| --- | --- |
| The fixed 4 MiB for a snapshot | 83% of the budget: 52 snapshots, and 44 MiB of bodies. |
| The controller blames itself for noise | Yes, and on the quiet hosts. One with 1% steal time sat at the floor for periods of 5 to 12 ms, while clients' steady PUT p99 was 18 ms. |
| A slow rise | The moves make the first 5 to 8 s late at any rate of bodies. The rate then rose by 0.7% a period: from 2.3 to 3.3 MiB/s in 10 s with almost no late period. |
| The move slots and epochs | Not the limit under load: 8 slots move 52 groups in 3.5 s. There is an epoch every 110 ms while anything moves, so their number falls with the time. |
| A slow receiver | It is the last one, once the others are fixed. |

## On 60 hosts

Sixteen receivers copy 74 MiB and 52 groups each, under 20,520 requests a second. The rack pauses 10 s before its mark-out. Each row includes those
above it, and each figure is one run. The rows did not all alternate, and the hosts' noise varied.

| Build | Groups clean: half, 90%, last, in s | The last receiver |
| --- | --- | --- |
| Before, on other hosts with 43 MiB each | 9.4, 20.5, 30.7. Two more runs took over 40. | Healthy |
| A snapshot costs 256 KiB and 64 bytes a row | 7.2, 15.4, 22.5; 8.3, 15.7, 20.3; 9.0, 13.5, 20.3 | Healthy in two runs |
| A period is late only beyond the reference's tail | 5.4, 9.4, 20.4; 5.4, 9.9, 23.8 | 30% steal time |
| The rate returns after 5 timely periods | 6.2, 9.4, 14.9; 6.7, 10.7, 30.9 | 31% steal time, 4 to 12% idle |
| A failed return delays the next; one quiet pause keeps the reference (chosen) | 6.3, 10.8, **13.2**; 6.0, 9.1, **13.7**; 6.4, 9.6, **12.4** | 6 to 34% steal time |
| A fixed 10 MiB/s | 4.3, 7.0, 8.7 | |
| Unthrottled and idle, with 81 MiB each | 2.4, 3.4, 5.5 | |

The p99 of the three final runs, in ms: steady, with the rack paused, and during the copy.

| Load hosts | GET | PUT |
| --- | --- | --- |
| All | 152, 160, 109; 56, 59, 51; 27, 35, 25 | 168, 172, 125; 61, 72, 65; 56, 50, 52 |
| The half with the least steal time | 12, 34, 22; 9.7, 25, 18; 11, 21, 18 | 72, 78, 61; 27, 52, 51; 47, 44, 50 |

The calmer half misses 1.5 times steady for GET, and once for PUT. The paused rack alone does too, by more. No running node was marked down during these
three copies. One was during the copy of 30.9 s, and that host was also marked down twice in a later run before any copy.

## The controller

- **The tail limit.** The old score ranked each period against 4 s of earlier ones, so it aimed at about 1.1 to 1.2 times the usual latency on a noisy host.
  The limit is now 1.5 times the tail of 20 s, as the target says.
- **The standing limit.** With the tail limit alone, noise of 300 ms hid a saturated disk, and the model's rate rose to 30 times the disk's. The old
  controller had that fault too, from 35% of noisy periods on. Five periods in a row beyond 1.5 times the median now count as late.
- **The return.** Replaying four traces, it cut the last receiver's time from 7.8 to 17 s to 6.5 to 13 s. Without its backoff it reached 6.1 to 12 s, but
  made 15% of the periods late on a disk of 6 MiB/s.
- **No jump after a pause.** A node that pauses alone takes the others' work for noise. Restoring its maximum at once caused the worst seeds below.

The models of `recovery_window_test.cc`, with 20 seeds. Each cell has PUT p99 in ms as the median and the worst, and the share of the disk that recovery used.

| Controller | One node | Six nodes on a disk | With noise | It slows down fourfold | It is that slow throughout |
| --- | --- | --- | --- | --- | --- |
| Before | 7.0 (7), 0.57 | 11 (60), 0.38 | 141 (177), 0.72 | 232 (1,274), 0.33 | 65 (230), 0.20 |
| Now | 7.7 (9), 0.61 | 11 (27), 0.45 | 85 (115), 0.60 | 115 (243), 0.22 | 50 (68), 0.09 |

The last column is still a known issue. A put waits behind a whole body of 17 ms, and the floor alone occupies 5% of that disk.

## In the simulator

Twenty hosts, 53 MiB for each receiver, 24 ns of the core for each byte of disk traffic, and a steal time that is drawn anew about every 20 s. A run takes
90 s, so it is no test. Unthrottled and idle takes 4.1 s. The model counts all of a host's time as its loop's, so it overstates saturation.

| Seed | Before | Snapshots by rows | Now |
| --- | --- | --- | --- |
| 1 | 55.6 | 29.4 | 19.4 |
| 2, with a saturated receiver | | 26.4 | 34.6 |
| 3 | | 20.9 | 18.2 |
| 4 | | 25.3 | 19.5 |

## On one machine

`t5-recovery` with 15 nodes and 40,000 replicas on each, and `t5-media` with 450 replicas at a twentieth of the load. The machine had a load average of 60 to 80
from other work, on the same disk, so these show only large effects. The cells have the time, and PUT p99 in ms, steady and during the copy.

| Scenario, unthrottled | Before | Snapshots by rows | With the tail limit | Now |
| --- | --- | --- | --- | --- |
| `t5-recovery`, 3.8 s | 36 s (10, 14); 46 s (117, 184) | 7.4 s (92, 32); 13 s (8.5, 13) | 6.6 s (17, 22) | 16 s (9.5, 23); 16 s (30, 74) |
| `t5-media`, 3.4 s | 18 s (65, 55) | | 8.0 s (70, 92) | 11 s (113, 393) |
| `t5-media-noise` | 28 s (44, 156) | | | **53 s** (56, 135) |

The three last runs with a latency limit missed it. In one, the latency had risen before the copy began. With photos, the start overshot: most periods have no write, and count as timely.
A model of the noisy case gave the same spread for both controllers (median 14 and 16 s, 90th percentile 32 and 37 s), so the 53 s may be chance. It was not repeated.

## Wrong guesses

- *The fourth largest of 200 samples is the tail.* The preload, 27 s earlier, set it, and PUT p99 rose from 9 to 31 ms. The median of eight blocks' maxima ignores one burst.
- *A pause far below a quarter of the reference shows that the noise has ended.* A noisy host has quiet seconds. One erased its reference, and it stayed at the floor for 15 s.
- *A return should aim lower each time that it fails.* The moves dragged that aim to 3 MiB/s. The backoff now lengthens the wait instead.
- *The peers' tail would protect quiet nodes.* On the traces it lowered few scores: clients' p99 is three times the nodes' pooled one.

## What stands in the way

- A node cannot see its clients' tail, so it slows down for delays that they do not notice. A fixed 10 MiB/s met the time, with the latency of the paused rack alone.
  Clients could report their p99. That was not tried.
- The moves hold most receivers at 2 to 4 MiB/s for the first 5 s. Whether the index flushes or the changes of interval cause their late periods was not separated.
- A receiver whose host is saturated must slow down, and keeps its groups while the others are finished. Giving those to other receivers was not tried.
