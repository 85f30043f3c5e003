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

## A budget for listings of many groups

Once those nodes were stable, five listings a second still took all of the two cores. `ListingBudget` is a token bucket of seeks, whose rate follows the loop's delay.
The client also gives a request for thousands of groups more time before it asks the backups, which would scan the same groups again.

Three runs on an idle machine, with the three builds side by side on two cores each. No get or put failed. The two changes were not timed apart.

| Build | GET p99 beside listings, ms | Without listings | Failed listings of 75 |
| --- | --- | --- | --- |
| Both changes disabled | 852, 934, 311 | 11, 30, 19 | 75, 74, 69 |
| **At least 5,000 seeks a second** | 100, 225, 30 | 14, 26, 68 | 75, 71, 69 |
| At least 1,500 | 104, 180, 135 | 59, 48, 23 | 74, 74, 75 |

A lower minimum gains nothing, so the tail comes from single listings and not from their rate. [The bug's page](bugs/listings-at-20000-replicas.md) has the suspects.
On a busy machine, 51 gets and puts failed without the budget, and none in three runs with it.

- **The cost:** Beside gets and puts, a node with 6,667 primaries starts at 0.7 pages a second, and needs about 20 s to reach ten.
- **Only above 256 groups.** Refusals are unfair to a client that competes with closed loops, and the queue serves smaller listings fairly.
- **Failed: a rate that starts at its maximum.** The first listings saturated the cores before any tick was late, and nodes lost their primaries. So the rate grows only while it is used.
- **Ranks gave less than we expected.** A listing needs every node, so all nodes prefer the same ones, by a hash. With a minimum of 10,000, 13 and 19 of 60 listings
  succeeded on a busy machine. With 5,000, hardly any do. No run omitted the ranks.
