# Recovery of large bodies, and a rate that tests its own effect

[recovery-rate.md](recovery-rate.md) has the first two controllers. [recovery-tail-limit.md](recovery-tail-limit.md) replaced the score
of this one, and overturns its last section: on later one-core hosts, a fixed rate took 1.6 times the unthrottled time.

## Requests that wait for the source

At 2 MiB/s a source needs 2 s for each 4 MiB body. A receiver kept 8 requests outstanding and repeated
each after 5 s, and the source went on serving the abandoned ones. Its queue only grew, and 300 MiB
were never copied.

| Option | Result |
| --- | --- |
| A longer timeout | Not built. The wait has no bound: it is the queue over a rate that may fall at any time. |
| Repeat the request under the same id | Not built. A source of the previous release would serve each repeat. |
| Poll with a request that has no records (chosen) | The 300 MiB take 84 s, and each body is sent once. A source of the previous release ignores a poll. |

A source answers a poll only while the request waits for its budget, so a hung disk still causes a
timeout. It drops a request that is cancelled or not polled for 5 s, and refunds its cost.

A slow link causes the same fault after the source has sent. Doubling the timeout after each expiry was
rejected unbuilt, because lost messages would then slow convergence by minutes. The timeout grows only
when a reply really arrives late, to three times its transfer time. Over a simulated link of 1 MiB/s,
`SlowLinkCausesFewRepeats` bounds both the bytes sent and the time at 1.5 times their minimum.

## Noise that begins during the work

The second controller froze its baseline when work began. Later noise made its windows late at any
rate, and 334 MiB/s fell to 4.

| Option | Result |
| --- | --- |
| Compare requests that did and did not overlap this node's work | Not built. Where nodes share a disk or a link, the harm comes from the others' work, so each would find itself harmless. A put also waits for its backups' disks. |
| A threshold at the slowest of the last 100 paused samples | Not built. One stall blinds the controller until that sample expires. |
| Rank each window against paused windows, with pauses on the wall clock (chosen) | One stall among 42 reference windows moves the score by 2.4%. |

A pause lasts a second, and 7 of its 10 windows count. One in every 16 s costs 6% of the time. After the
rate has fallen to a third, there is one every 2 s.

The model of `background_budget_test.cc` has a disk that saturates at 100 MiB/s, and noise that makes a
share of the windows 300 ms late. Each cell is the share of the disk's rate that was copied in the 60 s
after the change: the median of 20 seeds, and the worst.

| Noisy windows, before and after | 42 reference windows; one late window after a steep fall counts as noise | Also: the start ends only with two late windows close together, and the recent maximum decays more slowly (chosen) |
| --- | --- | --- |
| None | 0.80 (0.79) | 0.80 (0.79) |
| 1% throughout | 0.78 (0.67) | 0.77 (0.73) |
| 5% throughout | 0.73 (0.03) | 0.78 (0.03) |
| None, then 5% | 0.47 (0.20) | 0.52 (0.18) |
| None, then 10% | 0.58 (0.20) | 0.66 (0.29) |
| None, then 20% | 0.87 (0.12) | 0.97 (0.39) |
| None, then 35% or more | above 1 (0.75) | above 1 (0.70) |

The first version had 64 reference windows and needed two late windows in a pause. With one seed and 10%
it copied 0.42. Three limits remain:

- Mild noise is the hard case: telling 5% from none takes about 60 paused windows, so the rate suffers
  for a minute or two. The floor from `recovery_deadline_ms` bounds the harm.
- Under heavy noise, the work may saturate the disk, because its 20 ms are invisible in a p99 of 300.
- After mild noise ends, the reference takes up to 96 s to forget it, and the rate is too high meanwhile.

Real processes agree. Four nodes on tmpfs re-copied 1,275 MiB of 1 MiB objects under `cinderlane` load,
on a busy machine, while a fifth of all syncs took 50 ms longer. The runs alternated.

| The noise begins | `a82a1c9` | With pauses |
| --- | --- | --- |
| Before the re-copy | 21 s | 15 s |
| 1 s into it | Stopped after 30 s, at about 215, 215 and 280 MiB | 16.5, 11.0 and 13.0 s |
| The median second's PUT p99 in those runs, ms | 60, 62, 57 | 62, 60, 72 |

## A wrong guess: few requests mean no clients

A window with fewer than 8 requests counted as idle, and the rate then rose by 20%. On 40 hosts with
6 `cinderlane-media` requests a second and node, recovery ran at 85% of the unthrottled rate, and PUT p99
rose from 279 to 721 ms. Now a node is idle only after 10 s without a request.

## On 40 one-core hosts

One run each; the hosts' noise differed between runs. Latencies are in ms, steady and during the re-copy.

| Workload and build | Unthrottled, MiB/s per node | Under load | Time, s | GET p99 | PUT p99 |
| --- | --- | --- | --- | --- | --- |
| `cinderlane`, the second controller (`ebf7a3e`, other hosts) | 15.3 | 1.3 | 108 | 8.7, 11.0 | 17.4, 26.6 |
| `cinderlane`, `464e23b`; one host with 33% steal time | 16.4 | 2.0 | 79 | 9.5, 21.0 | 32.8, 65.5 |
| `cinderlane`, `8ebc092` | 15.2 | 1.7 | 90 | 9.5, 11.8 | 23.6, 33.8 |
| `cinderlane-media`, sparse traffic counted as idle | 32.0 | 27.1 | 14 | 147, 242 | 279, 721 |
| `cinderlane-media`, `8ebc092` | 31.6 | 13.8 | 27 | 147, 217 | 311, 401 |

Both last runs keep the latency and miss the rate, for different reasons:

- With `cinderlane`, the median node had finished after about 55 s. The last 35 s belonged to a few nodes
  at the floor. Not tried: giving their groups to other receivers.
- With `cinderlane-media`, the middle of the run copied 21 to 23 MiB/s, above the target of 15.8. The run
  was too short to hide the start at 8 MiB/s and the last nodes.

## On one machine, with one disk for all nodes

One run each of `bdf86df` on an idle VM of 32 vCPUs. Both are shorter than the target asks for.

| Scenario | Unthrottled | Under load | GET p99, ms | PUT p99, ms |
| --- | --- | --- | --- | --- |
| `t5-recovery`, 100,000 replicas per node | 7.8 s | 20.1 s, or 2.6 times as long | 0.8, 1.5 | 2.0, 6.5 (limit 7.0) |
| `t5-media`, 3,000 replicas per node, a fifth of the load | 5.8 s, or 200 MiB/s per node | 22.4 s, or 52 MiB/s | 9.2, 65 | 25, 623 |

The first meets both limits, where the second controller took 3.2 times as long at that size. The store
changed in between too, so the controller's own share of that is not known.

The second misses both, and its cause is not isolated. Two suspects: the start raises every node's rate by
6% a window until the shared disk is already queueing for hundreds of milliseconds, and the pause that
follows the steep fall then measures that backlog, takes it for noise and restores the rate. A run of
`t5-media-noise` was stopped after 80 s, its preload included, before it had a result.

## Why one-core hosts cannot meet both limits

The target asks for a third of the unthrottled rate, at 1.5 times the steady p99. On one-core hosts an
unthrottled recovery saturates the core, so a third of its rate costs a third of the core, however
efficient the code is. The experiment had no recovery at all. On each of 40 nodes, a process at
`SCHED_IDLE` used 30% of the core in slices of 0.6 ms, in alternate periods of 30 s.

| | Without | With | Without | With |
| --- | --- | --- | --- | --- |
| CPU of the median host | 42% | 76% | 39% | 76% |
| GET p99, ms | 7.7 | 24.1 | 7.0 | 22.0 |
| PUT p99, ms | 16.9 | 64.5 | 13.3 | 59.4 |
| The floor's GET p99, ms | 8.6 | 29.8 | 7.7 | 27.2 |
| The floor's PUT p99, ms | 14.4 | 46.0 | 13.9 | 46.2 |

The kernel preempts such a process at once, and yet the p99 of a bare echo tripled. So the stalls come
from outside the virtual machine, and no priority or pacing inside it can avoid them.
