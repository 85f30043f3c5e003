# The recovery rate

## Problem

Re-copying a rack must keep the p99 within 1.5× steady (or steady + 5 ms), and take at most three
times as long as an unthrottled recovery. With the first controller, `t5-recovery` had a PUT p99 of
56 ms against a limit of 7.1.

## Causes, from reading the controller

- It started at 32 MiB/s on every node, more than the shared disk can give 24 nodes.
- It multiplied the rate by 1.1 after a good window of 100 ms and by 0.7 after a late one. Those
  balance where 21% of the windows are late. A window has about 4 writes, so that is 5% of the writes
  or more, and no p99 can hold. The ratio of the two steps sets the percentile.
- Snapshots were limited by slots but not by the rate, and each ends in an index flush.

## Runs

30 nodes on one disk of a 32-vCPU VM, at 10,260 ops/s; one run each. Latencies are in ms.

| Controller | Replicas per node | GET p99 | PUT p99 (limit 7.1 to 7.5) | Time | Unthrottled |
| --- | --- | --- | --- | --- | --- |
| First (`7778ec8`) | 50,000 | 5.8 | 56 | 11.7 s | 4.8 s |
| Steered (`68d9757`) | 100,000 | 1.5 | 5.3 | 44.0 s | 13.6 s |
| The same, new segments never filled with zeros | 100,000 | 1.4 | 5.0 | 47.3 s | |
| Fixed at 12 MB/s | 100,000 | 1.4 | 7.9 | 39.1 s | |

The steered controller starts at 8 MiB/s, rises 4% a window until the first late one, and then only
fast enough for 3% of the windows to be late, plus twice the share that is late without recovery.
That last term keeps a noisy host from sinking to the floor. Without clients it rises 20% a window.
Snapshots start at the same rate, at 4 MiB each. These changes were measured only together.

The fixed cap was chosen near the steered run's mean, which favors it. It was still too fast in the
first 10 s (PUT p99 per second up to 22), and too slow at the end (2 to 3), and a cap that suits
this disk suits no other. Steering stays the default; `recovery_mode=fixed` remains.

## Wrong guess

Filling new segments with zeros doubles the bytes written, and looked like the source of the spikes.
Switching it off changed nothing measurable, so it was not paced.

## Open

The steered run took 3.2 times the unthrottled time, with 1.9 ms of latency to spare. A sample is
now late from 4 ms above the baseline instead of 3, and 3.5% of the windows may be late. The scenario
now has 180,000 replicas per node, so that it lasts a minute. Neither was measured on a quiet machine.
At a load average of 40 to 80, `636ab4b` with 100,000 replicas took 38.6 s against 11.6 s (3.3 times),
with a PUT p99 of 13.1 against a steady 12.8. So the miss probably remains. Things to try next: a
higher start rate, a lower `recovery_snapshot_cost_bytes`, and a look at the last nodes to finish.
