# Which mechanisms for hot reads earn their code

## Problem

Hedging, spreading, shared validations, pacing and relays were added one after another, and measured only
together or alone. Each was now switched off with the others on.

## Method

The simulator with production code: 600 nodes, 150 clients and 180,000 reads a second, or 40 nodes, 10 clients
and 12,000. A temporary patch made each message cost its node 250 µs, as on the one-core hosts, and stalled the
node for 30 ms after one in 2,000. One run of 2 s for each cell, after 3 s of warm-up. Reads did not probe for
a forwarder. A cell has the busiest node's requests a second, and the hot key's GET p99 in ms.

| Switched off | 20% of the reads | 1.8%, replaced 22 times a second | 20%, on 40 nodes | Other keys' p99.9 (first column) |
| --- | --- | --- | --- | --- |
| Nothing | 616, 36 | 739, 44 | 524, 8 | 5.6 |
| Hedging | 599, 37 | 675, 35 | 512, 25 | 30.5 |
| Spreading | 624, 36 | 725, 47 | 543, 7 | 5.6 |
| Pacing | 3,470, 45 | 739, 44 | 513, 3 | 7.5 |
| Sharing, and so pacing | 16,717, timeouts | 750, 36 | 543, 3 | 270 |
| Relays | 1,143, 101 | 2,255, 29 | 970, 21 | 5.6 |
| Relays and spreading | 1,782, 100 | 3,477, 147 | 1,408, 25 | 5.6 |

## Decisions

- **Spreading version reads over the backups is deleted.** Beside relays it gains nothing. What is lost is the
  last row: a cluster in `quorum` mode has no relays, and its hottest primary now gets half as much again.
- **A hot key's large body is read from any replica.** Chunks have no relays and no cache. With node links of
  100 Mbit/s, one photo was served 21.8 times a second instead of 10.3.
- **Sharing and pacing stay.** Sixteen relays cannot take 36,000 reads a second without them. On 40 nodes
  pacing only costs the hot key 5 ms. The client's detector stays with it, because only a client can pace.
- **Relays stay.** They cut the busiest node's load to a half or a third. They do not lower the p99 of a key
  that is replaced often, whose reads wait while a write waits for the slowest relay.
- **Hedging stays**, for all other keys.

## A wrong first measurement

The first matrix had every configuration near saturation. The cause was not the hot key: each client probed a
late node directly and through two backups, and 3,400 of the primary's 4,600 requests a second were probes, which
kept it late. See [forwarding.md](forwarding.md).

## Without leases

These relays depended on leases and were removed with them. [hot-objects.md](hot-objects.md) has their successor.
