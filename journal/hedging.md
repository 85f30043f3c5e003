# Hedged reads, retries and warm connections

## Problem

A read goes to one primary. If that node is silent, its reads wait for the failover, about 1 s; if
its disk has a slow tail, they wait for the tail. T2 allows the affected groups 5 ms above their
steady p99. Asking the backups fixes that, but triples the messages of each read that does it, which
is the wrong reaction when the cause is overload.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| When to hedge | A fixed delay; a percentile for each node; one percentile for all nodes | One running p98, at least 2 ms. A fixed delay hedges everything under overload. A slow node would teach its own percentile that slow is normal, and with 600 nodes each has few samples. |
| How to estimate it | A histogram; a stepping estimate | Steps of +12% and -0.25%. A read that waited 1 s for a failover moves it by one step. |
| Budget | 5% of reads; the same, with winners refunded | Refunded. A silent rack of three affects a third of all reads, and a plain 5% budget would leave most of them waiting. |
| Known bad primary | Keep the delay; hedge at once | At once, after two lost races or a broken connection. The primary is still asked, so its first prompt answer ends this state. |
| Body | From both backups; from one | From one, chosen at random unless one is marked slow or unresponsive. |

Only the chosen designs were built; the others were rejected by the arguments above.

## Measurements

Simulation: the real client against the scripted nodes of `tests/unit/client/fake`, 30 nodes, 30,000
Poisson reads at 3,000 a second, round trips of 0.2 to 1 ms, no failover. The latency is that of the
groups of node 0. The scripted nodes do not queue, so the last row shows the added load, not its effect.

| Node 0 | Hedging | p99 (ms) | Errors | Messages for each read |
| --- | --- | --- | --- | --- |
| Healthy | off | 0.99 | 0 | 1.000 |
| Healthy | on | 0.99 | 0 | 1.000 |
| Silent | off | 10,000 | 1,001 | 1.236 |
| Silent | on | 1.02 | 0 | 1.067 |
| 10% of reads 300 ms late | off | 300.8 | 0 | 1.002 |
| 10% of reads 300 ms late | on | 2.90 | 0 | 1.007 |
| Every node 40 to 60 ms | off | 59.8 | 0 | 1.000 |
| Every node 40 to 60 ms | on | 59.8 | 0 | 1.057 |

The first version used p95 and a budget of 10%. It gave the same latencies in this table, and 1.116
messages in the last row. On six real nodes at saturation (128 requests in flight, 12% writes, a
machine with a load average near 35), three alternating runs gave 119, 127 and 122 thousand requests
a second with p95, 140, 147 and 123 with p98, and 146, 137 and 118 without hedging: within the noise.
Both versions hedged 4 to 6% of requests there, and most hedges won, so the stalls were real.

Real processes: six local nodes on a shared, busy machine, one of which is paused halfway through
`picket bench --rate 3000 --duration 6 --objects 2000 --zipf 0`. Three alternating runs:

| Hedging | GET p99 (ms) | GET p99.9 (ms) | Slowest GET (ms) |
| --- | --- | --- | --- |
| off | 459, 541, 483 | 803, 836, 819 | 823, 847, 858 |
| on | 0.96, 0.98, 2.2 | 2.6, 3.3, 4.6 | 5.8, 15, 12 |

Hedging did not help when the node was killed instead (one run each: p99 344 ms with it, 369 ms
without). The refused connections brought a new map at once, and while the new primary waited out
the old lease, its interval had no backups that could answer.

## An earlier hedge on real hosts

On one-core hosts the p98 is about 7.5 ms, so a hedge ends after 10 ms, which is T1's limit for the p99.
40 nodes at their normal load (`9afd924`); three kinds of client ran side by side for 40 s, so they met
the same noise:

| Percentile | GET p99, p99.9 (ms) | Reads above 10 ms | Hedged | Won |
| --- | --- | --- | --- | --- |
| 98 | 9.5, 15.9 | 0.69% | 3.7% | 1.2% |
| 95 | 8.7, 14.3 | 0.47% | 7.2% | 1.7% |
| 90 | 8.4, 14.3 | 0.43% | 12.8% | 2.5% |

With all clients alike, in two alternating runs of 20 s, the p99 was 10.2 and 8.4 for 98, and 7.9 and 8.4
for 90. The median node went from 39.5% to 41% busy.

A plain default of 90 was not taken. At saturation it would add a fifth to the reads, and with objects of
mixed sizes it would fetch the largest tenth twice. So the client keeps both percentiles, and uses the
early one only for small bodies and few requests in flight. Those two costs were not measured.

## Wrong first versions

Both were found by reading the code, not by a test.

- Every hedge cost one token. For 4 MiB chunks, the burst of 200 tokens was 800 MiB of duplicates, on
  a link that was probably late because it was full. A hedge now costs one more token for each 64 KiB.
- A request that met `OVERLOADED` without a retry token failed at once. That is right for new work,
  but one refused chunk would have discarded a whole video. Chunks and manifests now wait instead;
  their number in flight is bounded, so they add no load.

## Warm connections

A hedge is only as fast as its connection. Above 256 hosts, the first packet to a peer that was idle
for 30 s can take seconds, and a new connection needs a TLS handshake. `client_warm_connections`
connects to 200 nodes a second, then probes each node that was silent for 10 s. At 600 nodes that is
at most 60 small messages a second. It is off by default, because `picket get` would open 600
connections to use one. Its gain on real hosts has not been measured separately.
