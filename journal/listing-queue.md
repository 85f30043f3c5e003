# Listings beside gets and puts

## Problem

A listing seeks once in every group of a node. It shared the lookups' threads and their limit `max_pending_reads`, and its refusal made the client
hold back all requests to that node. So a few listings a second failed gets and puts.

## Steps

Six nodes with 4,000 groups and the load generator shared two cores of a saturated machine. There were 1,000 gets and puts a second, and the same
clients listed. Each figure is one run of 8 s.

| GET p99, and failed gets and puts of 7,947 | No listing | 50 a second | 200 a second |
| --- | --- | --- | --- |
| Before | 16 ms | 196 failed | 5,623 failed |
| An own queue, thread and limits. Listings wake no idle group. | 7 to 12 ms | 360 ms, 0 | 1,638 ms, 0 |
| Also a lower priority, and no admission while the queue is 100 ms long | 4 ms | 29 ms, 0 | 508 and 1,835 ms, 0 |

The last two changes were measured only together. We first assumed that the queue sufficed. But admitting a listing visits each of its groups on the
loop, also if the listing later expires in the queue. What remains at 200 a second is mostly in the listing client's own loop, which retries
hundreds of refused listings. With the listings in another process, and the clients on other cores:

| GET p99, and failed gets and puts of 6,946 | No listing | 50 a second | 200 a second |
| --- | --- | --- | --- |
| Before | 4 ms | 3,304 failed | 5,922 failed |
| After | 6 ms | 17 ms, 0 | 55 ms, 0 |

Both rates are at or beyond what the two cores can list. The target, twice the p99 without listings, is missed.

A duty cycle for scans was rejected unbuilt: it would slow listings on a node with idle cores. The idle scheduling class was too, because
listings would starve on a busy host.

## 20,000 replicas on a node

With 40,000 groups on the same two cores, gets fail even without a listing, with release 0.4.0 as well. The passes over all replicas (ticks, reports) stall
the loop beyond the probe timeout, the node loses its 6,667 primaries, and the new map wakes every group again. Three changes reduced the
ticks, but did not end that: idle groups skip more of them above 1,000 replicas, and neither listings nor body recovery wake them.
`find_archive_start` (14 to 25% of the CPU) and the totals in each report (10%) are the next candidates. It was not repeated on an idle machine.
