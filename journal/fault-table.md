# Faults on 40 hosts, beside the floor

[measurements/scale.md](measurements/scale.md#40-nodes) has the hosts and the figures.

## Method

**The floor.** Earlier runs could not tell Picket's tail from the hosts'. Probes now run beside the load.
They use UDP, because a lost probe then also marks the instant at which a fault took effect, and they are
few (15 a second and node), because each packet costs a one-core host about 80 µs. They run in Python and
are not hedged, so Picket's reads can beat them.

**A wrong start time.** The first analysis timed a bad link from its first lost probe. With 10% loss that
came 1.7 s after the monitors had reacted, which made the demotion look instant and shortened the window
that is judged. A bad link now counts from its scheduled time at the latest.

## All runs

GET and PUT p99.9 in ms, in the order of the runs. `a82a1c9` is the previous release.

| | `90ea4c3` | `a82a1c9` | `7f0d002` | `a82a1c9` | `8ebc092` |
| --- | --- | --- | --- | --- | --- |
| Steady | 38, 43 | 11, 34 | 65, 70 | 11, 46 | 18, 40 |
| Its floor | 44, 49 | 18, 29 | 65, 68 | 20, 25 | 29, 56 |
| Rack partitioned | 27, 168 | 15, 770 | 98, 143 | 25, 803 | 27, 131 |
| Rack without power | 22, 135 | 82, 999 | 58, 193 | 24, 1,016 | 15, 96 |
| Rack paused with the leader | | | 28, 168 | 20, 737 | 20, 201 |
| 10% loss, from 3 s on | 15, 30 | 10, 152 | 48, 53 | 12, 184 | 10, 41 |
| 100 ms of delay | 18, 42 | 13, 213 | 47, 53 | 12, 217 | 9, 26 |
| 10 Mbit/s | 15, 27 | 176, 1,671 | 36, 46 | 139, 721 | 13, 37 |
| One load host cut from a node | 23, 41 | 10, 57 errors | 28, 50 | 13, 45 errors | 21, 28 |
| Epochs of the three rack failures | 6, 9 | 3, 6 | 4, 6, 7 | 3, 8, 3 | 4, 5, 3 |

`7f0d002` hands over a whole rack at once and spaces its epochs. `8ebc092` probes the whole rack, and has
a lease of 400 ms instead of 550. Every history was linearizable, and every upload was read back.

The later runs, also in their order:

| | `a82a1c9` | `bdf86df` | `a82a1c9` | `bdf86df` | `bdf86df` |
| --- | --- | --- | --- | --- | --- |
| Steady | 11, 96 | 13, 36 | 11, 37 | 13, 29 | 10, 25 |
| Its floor | 39, 48 | 20, 27 | 16, 35 | 33, 58 | 11, 20 |
| Rack partitioned | 17, 754 | 24, 117 | 14, 770 | 18, 115 | 18, 113 |
| Rack without power | 125, 1,147 | 27, 106 | 15, 1,032 | 20, 113 | 20, 96 |
| Rack paused with the leader | 56, 770 | 17, 205 | 13, 770 | 15, 168 | 16, 180 |
| 10% loss, from 3 s on | 11, 193 | 11, 26 | 9, 147 | 11, 30 | 9, 28 |
| 100 ms of delay | 15, 246 | 12, 39 | 11, 213 | 12, 29 | 10, 51 |
| 10 Mbit/s | 168, 1,081 | 12, 36 | 13, 1,081 | 14, 39 | 11, 25 |
| One load host cut from a node | 9, 55 errors | 10, 38 | 10, 39 errors | 11, 44 | Void |
| Epochs of the three rack failures | 3, 9, 3 | 5, 6, 4 | 3, 6, 3 | 3, 6, 4 | 4, 6, 2 |
| False handovers | | 5 | | 5 | 4 |

In the last run, a false handover had left the cut node without primary roles, so that row tests little.
In the second and third, the partition began 0.4 s early, inside the steady period, whose PUT p99.9 then read 48
and 623. The steady period now ends a second earlier, and the last four columns use that.

## Overload

Eight times the load for 12 s (109,000 requests a second, `bede468`) is a miss that was not traced.
Goodput was about 95,000 a second for 6 s, and then fell to 43,000 as the clients reached
`client_max_in_flight`. Afterwards the medians were normal at once, but the p99 started at 10 s and fell by
about 1 s each second. That looks like a backlog on a few connections or nodes. The previous release was not
run through this, so it is not known whether it is a regression.

## The steady tail is the hosts'

In the first and third of the earlier runs, one and two load hosts had over 20% of steal time. In the third:

| Load host | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| GET p99.9, ms | 11 | 13 | 22 | 29 | 65 | 84 |

The last two were the ones with steal time, and were replaced afterwards. In ten steady minutes, Picket's
p99.9 was then 0.77 times the floor's for GET and 1.10 times for PUT. The nodes' histograms of those minutes:

| Share above | 4 ms | 16 ms |
| --- | --- | --- |
| A timer's delay | 0.39% | 0.027% |
| One iteration of the loop | 0.17% | 0.002% |
| A sync | 1.5% | 0.019% |
| A read, from its arrival to its reply | 0.13% | 0.002% |
| A write, which includes a round trip to a backup | 21% | 0.13% |

So hardly any of a read's tail is inside a node. A write's is there about as often as the p99.9 requires,
but seven times as often as a slow sync, which leaves the round trip and the backups' stalls.

## False alarms

| Run | Result |
| --- | --- |
| `464e23b`, 235 s with a re-copy | 19 demotions for late messages, and the cap was always full. Only one host had much steal time. The rule was then tightened. |
| `7f0d002`, ten steady minutes | No demotion and no node down. 13 fast handovers, 12 of them on the reports of exactly two peers. |

| The median second of those ten minutes | With a handover | Without |
| --- | --- | --- |
| GET p99, slowest GET, ms | 9.0, 21 | 7.8, 16 |
| PUT p99, slowest PUT, ms | 20.5, 95 | 15.9, 31 |

The difference includes the stall that caused the handover, so it is an upper bound of the cost.
