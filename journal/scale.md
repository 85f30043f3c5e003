# Real hosts: what broke at each step

All hosts were shared virtual machines with one core for each node, and a tunnelled network. Each
figure is from one run. [docs/scale.md](../docs/scale.md) has the results.

## Method

A fault ordered from outside took 5 s (a disk cap) to 16 s (a partition) to take effect at 600 hosts,
which is useless for a 1.5 s target. So hosts pause their own servers at an instant of a reference
clock. Their clocks differed by 90 ms and drifted by 17 ppm, so each measures its offset first. The
spread over 40 hosts was 2 ms. Histories are shifted by the offset and widened by its uncertainty.

## 40 nodes

The complete timeline ran at the first attempt, without a client error.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A scrub reported success for 417,000 of 805,000 objects. | Groups that changed primary during it were dropped silently. | The scrub counts skipped groups and repeats. The analysis checks the coverage. |
| Resumed nodes were demoted: "its median sync took 15000 ms". | A sync in flight spanned the pause. | Samples of the first 2 s after a silence are ignored. |
| One listing a second raised a client's GET p99 from 7 to 17 ms. | It asked every primary at once, and a round trip costs its host 250 µs. | 1,500 requests a second, four at a time. A window of requests in flight was rejected unbuilt: silent nodes would hold its slots, and a long round trip would multiply the page's time. At 600 nodes a page takes 467 ms, and GET p99 is no worse than without listings. |
| GET p99 was 16 ms. | The load hosts. Those without steal time saw 6 to 7 ms, and those with 7 to 16% saw 14 to 27 ms. | Twice the load cores. |

| Load hosts for 13,680 requests a second | GET p99 of each, ms |
| --- | --- |
| 10 with 1 core | 6.3 to 27 |
| 20 with 1 core | 6.4 to 10.8 |
| 10 with 2 cores | 6.7 to 13.3 |
| The same, without hedged reads | 6.7 to 10.8 |
| 5 with 4 cores | 6.3 to 13.6 |

## 150 nodes

Commit `1013f50`, 38 load hosts with 2 cores, 51,300 requests a second: no error in 11 million requests.
A rack with the monitor leader failed over in 3 epochs, with a slowest PUT of 0.88 s.

**The preload got 15 healthy nodes demoted**, which is the cap, so a really slow disk would have stayed
primary. In 14 of them the evidence was a "median read" of 20 to 83 ms, on saturated hosts that hardly
read. A median now needs 16 operations. At 600 nodes the same preload then demoted 0 and 4 nodes,
the latter for their slowest syncs; one of them was also marked down twice.

**GET p99 was 60 ms, and 26 ms even from the best load host.** The first guess was a change to
compaction that had just landed. It was wrong:

- One load host had 59% steal time. As 1 of 38, it set the p99 of the whole run.
- Bare ICMP under load had a p99 of 15 to 25 ms too, against 6 ms idle.
- `perf record -a` on a node showed a burst in the tunnel process every 2.0 s, followed by gaps of up to
  29 ms without any sample, which ended on a 100 ms grid. That looks like the tunnel probing all of its
  193 links, and the hypervisor then throttling the machine.

So the large run used few large load hosts, for fewer links on each node, and seven spares, to leave
out the worst. Bare p99 under load was then 7 to 8 ms.

## 600 nodes, run 1

The cold start was uneventful: 40,000 clean groups after 6 s, and no node marked down. One load host
never got its links and was left out. Connecting to 600 nodes took the clients 13 s, the full timeout
of their warm-up, so they missed the start of the listing stage. Which node did not answer was not found.

**The most popular key collapsed its group: 1.9 million requests failed.** Nothing smaller could show
this, because the key's rate grows with the cluster while a node's capacity does not. The top key of
Zipf 0.99 over 3 million objects takes 1.8% of the reads: 3,200 a second, on a core that can answer about
3,300. The client treated a key as hot only above 6%. The primary was late, so every read was hedged,
and winning hedges are refunded, so both backups got the full rate too. At twice the peak one replica
had 31 MB of replies queued. Requests kept timing out for the remaining 325 s, although the load was
normal again after 20. The viral object failed likewise: its pacing had been sized for 60 clients,
and 150 clients at one validation in 20 ms send 7,500 a second.

| Change to the client | Reason |
| --- | --- |
| A key is hot from four times a node's share, and half of its reads go to the backups. | Halves the rate at the busiest replica. |
| At most two validations of a hot key are in flight. | The queue at a saturated replica is bounded by the number of clients, and batches grow instead. |
| A hot key is hedged only after 40 ms. | Its lateness is its own load. |
| The pacing interval may reach 100 ms, not 20. | 1,500 validations a second from 150 clients. |

They were measured only together.

**A saturated node went down and up every second**, at two epochs each. Its peers missed its
heartbeats while the leader still heard it, and it recovered as soon as it was down. From its second
failure, such a node now stays down for 10 s, unless a group needs it.

## 600 nodes, run 2

| | Run 1 | Run 2 |
| --- | --- | --- |
| Errors with the viral object | 654,887 | 0 |
| Errors at twice the peak | 194,681 | 0 |
| Nodes marked down at twice the peak | 4, repeatedly | 0 |
| Steady GET p99, ms | 49 | 54 |

The collapse is gone, but the steady tail is not. The second key's replicas served 1,100 to 1,200 reads
a second each, as spreading predicts. The top key's served 2,500 to 3,200, not the predicted 1,900: once
they are more than 40 ms late, every read goes to all three again, and that keeps them late.

Not tried:

- No hedging of a hot key before its first resend. That should end this loop, but a read of it would
  wait 250 ms when a replica is silent.
- Letting a backup answer alone under a lease, which cuts each replica's share from a half to a third.
- Leases in the clients. Only those remove the limit of one group's three cores.
- Subtracting a node's own scheduling delay from its disk latencies. Nine nodes were demoted in run 2,
  for real stalls of their hosts.

## Random faults on 15 nodes

Nothing broke. A single load host was used on purpose: over 20 minutes, the clocks of several would
have drifted about 20 ms apart, and widening 2 ms operations by that would hide short stale reads. It
was on neither side of the rack partitions, so it reached deposed primaries as well as new ones.

One host happened to be destroyed during a power loss of all nodes. Requests failed for 72 s, until
its empty replacement had booted. That is the price of S15, and an operator should expect it.
