# Flow control in the client

## Problem

Release 0.2.0 answered lateness with more load. On 40 hosts with 150 clients, 35 s at four times the load caused 389,009
errors, 2.9 million resends and 537,000 hedges for 2.7 million calls, and requests still timed out 25 s after the surge.
A node never noticed, because its queue was in front of its process. A prototype with a window for each node had ended
that, but refused closed loops, delayed popular objects at any load, and kept every older mechanism.

Figures marked *model* are from the simulator's capacity model (10 nodes, three times their capacity, one seed). Those
marked *hosts* are single runs on 40 virtual machines, whose speeds differ by up to a factor of 2.

## What was deleted

The retry budget, the overload backoff and its switch, the detector of hot keys with its pacing, its longer hedge delay
and its two settings, the count of late reads, the time of a node's last overload, and the transfer window's refusal on arrival.

## The window

| Law | Result (*model*, 150 clients) |
| --- | --- |
| 300 ms / delay, as in the prototype | On half-speed hosts the delay settled at 270 ms. Leases then lapsed, every read needed an echo, and one seed stayed at a third of its goodput. |
| (60 ms / delay)², writes weighted by a third | Median delay 88 ms; served p99 387 ms. |
| **(40 ms / delay)²** | Median delay 64 ms; served GET p99 154 ms, PUT 245. With 12 clients, 28, 93 and 108 ms. |

With the square, N clients cause a delay that grows with the cube root of N, and a lone client's window is still 64 at 5 ms.
A write counts a third of its delay, because it passes three queues. That also keeps a slow commit from closing the window of reads.

**A stall is no queue.** The first filter took the lower of two consecutive samples. A stall delays all requests in flight, so
the window then paced a healthy node for 300 ms, and `StallingHosts` failed (write p99.9 115 ms against 100). A sample now counts only up to the last
sample from before its request was sent: 88 to 90 ms in three seeds. The price is one more round trip before a window reacts. With 200 clients on
narrow links, goodput needs 3 s to settle.

## Who is refused

A closed loop and an overload both have a standing queue. They differ in the number of calls in progress: it has a plateau in the first, and
grows in the second. So a refusal needs four steps of growth, and each later round needs new growth.

| Rule for the first refusal | Result (*hosts*, four times the load, which is about half of the capacity) |
| --- | --- |
| The old waiters are an eighth of all calls | 2,696 errors with 150 clients, and 6,700 with 12, at nodes that had 3 to 34 waiters. |
| **At least 12 waiters, and as many as arrive in 50 ms** | 178 errors with 150 clients, and none with 12, through a rack's pause and return. |

The second row also has the new health model. Its price: the calls of one or two weak hosts wait up to 2 s, and in an overload of only 5% the served p99 was
200 to 570 ms. We chose the wait over the error.

Wrong first versions:

- Refusing starved waiters after 150 ms gave the count a plateau of its own, so the detector lost the overload once a second (*model*: p99 290 ms instead of 93).
- Waiters were kept for a handover whenever their backups were not congested. After three false handovers those backups had no primaries, and calls waited 3 s.
  Now the node's delay must be an outlier.
- Reads that waited behind an earlier read of their key did not count for their primary. Unavailable groups then filled `client_max_in_flight`, and the other
  keys' goodput was 38% instead of 100%.

The independent audit showed that a caller which approaches its own limit over a second looks like an overload. No rule can tell, so it has
`client_shed_load`.

## Optional requests

With 150 clients, a step from 25 to 65% busy went to 100% and stayed there (*model*). Each client had a burst of 200 hedges, an estimate that needed a second
to rise, and too few samples of any backup to know that it was busy. The median delay over all nodes moves within 20 replies, so no hedge, diversion or probe
now starts before 8 times that median. The same step then peaked at 85%. The early percentile went from 90 to 95, and the budget from 20 tokens a second to 1.

The prototype also sampled the time of each hedge that won. That sample always exceeds the estimate, so the hedge delay rose from 2 to 80 ms over four stalls.
It was dropped, and so were larger first steps of the estimate.

A saturated primary received 1,485 probes a second beside 535 requests (*model*), because each client probed it whenever it was 60 ms late. A node
now first gets three times its usual delay.

## Popular objects

One read of a key is in flight, so no threshold has to be right. The pause after a shared read is four times its delay above 2 ms, and at most 20 ms.
At the usual load the object with 5% of the reads had a p99 of 11 to 13 ms, against 96 at 0.2.0 (*hosts*).

Relays saturated their primary during writes: it answered a held request after 2 ms without a lease, which is less than one round trip on these hosts, and the
relay asked again at once, each time with an echo. The hold now grows with the revocation's age, up to 20 ms, and the requests share one echo. These two were not
measured apart. Not built: replicating while the leases are revoked, which would need backups to hide an entry from hedged reads.
