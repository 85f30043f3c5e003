# Real hosts: what broke at each step

All hosts were shared virtual machines with one core for each node, and a tunnelled network. Each
figure is from one run. [measurements/scale.md](measurements/scale.md) has the results.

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
never got its links and was left out. The clients missed the start of the listing stage, and we first
blamed their warm-up for running into its 13 s timeout. That was a misreading. Their records show 3.3 to
4.8 s on all 75 hosts: the command had arrived only 10 s before the start, and the stage needed 18.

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

[relays.md](relays.md) has the solution. Nine nodes were also demoted in run 2, for stalls of their hosts:
see [slow-disk-detection.md](slow-disk-detection.md).

**The worst group's 1.63 s** came from four stalls that began 1.24 s or later, at about the time of two
of those demotions. A metric that ignores such stalls was considered. One could count only groups with a
replica in the rack, or only a group's first write after the fault. At 0.6 writes a second and group,
either still counts many unrelated stalls, and either is weaker. So the metric stayed, the analysis also
prints it for writes sent before the detection, and the false demotions were fixed instead.

## 40 nodes again

**Where a request's CPU goes.** One more read costs a node's host about 250 µs: Picket 25, the tunnel 55,
the kernel's threads under the tunnel 90, soft interrupts 25, and the rest steal time. It is three packets,
since a connection with two requests a second cannot carry the client's acknowledgement on the next one.
Above about 60% busy, a host's steal time rises with its own load, in stalls of 20 to 40 ms.

| Idea | Result |
| --- | --- |
| Send heartbeats in four groups, not in one burst of 32 | GET p99 of the quietest load host was 6.4, 6.9 and 7.8 ms, against 6.7, 6.5 and 7.3. Dropped. |
| Omit a heartbeat after a data message | Not built. Heartbeats are about 30% of a node's packets; this would save an estimated 4 points of 40. |
| Pin the load generator to one core | Lower p99 in 7 of 12 adjacent pairs, by about 1 ms, but a worse p99.9 on one host. Dropped. |
| Hedge at the 95th or 90th percentile, not the 98th | Reads above 10 ms, side by side: 0.47% and 0.43%, against 0.69%. The 90th costs 4% more packets, and became the default. |

**Relays** (`b83607e`, 150 clients, 17 s for each row). Other keys had a GET p99 of 10 to 12 ms here, because
four of the load hosts were noisy.

| Reads, writes a second | The key's GET p50, p99, p99.9 | Above 10 ms | Its PUT p99 | Primary busy | Relays, and their reads a second with the usual 300 |
| --- | --- | --- | --- | --- | --- |
| 800, 5 | 3.0, 11, 18 | 1.7% | 27 | 39% | 4 at 510 |
| 1,600, 11 | 3.1, 14, 22 | 4.2% | 23 | 42% | 7 at 530 |
| 3,200, 22 | 3.3, 31, 60 and 3.3, 20, 44 | 9.8%, 9.0% | 38, 34 | 50% | 10 at 650 |
| 6,400, 44 | 4.9, 38, 61 | 25% | 45 | 62% | 12 or more at 980 |

Two runs each of `relay_reads_per_s` and `relay_reads_per_write` at 250/16, 400/24 and 150/10 left 10 to 13%,
11 to 15% and 8 to 10% of the key's reads above 10 ms. The other keys' share moved from 0.9 to 6.8% between
those runs, so that is noise, and the defaults stayed.

## 600 nodes, runs 3 and 4

Both used one cluster, on `69e6265`. The first preload failed on more than half of the load hosts,
whose tunnels to three nodes were dead. Two recovered, and one host was replaced. Reads can go around
such a link, but writes cannot.

**Run 3 measured its own load hosts, and was stopped after three stages.** It used the 50 best of 90, on the
guess that 8 cores could send 4,100 requests a second: they had sent 13,700 to 40 nodes. With 600 links
they could not, although they were only 25% busy. GET p99 was 41, 44 and 23 ms, with no error. The same host
had 6 ms in one stage and 60 or more in another. At 2,300 requests a second, they had measured 6 to 9 ms.

Run 4 used 75 hosts, and lost its first listing stage to a late command, like run 1.

| | Run 2 | Run 4 |
| --- | --- | --- |
| Steady GET p99, p99.9 | 54, 176 | 11 to 14, 34 to 46 |
| Steady PUT p99, p99.9 | 21, 143 | 20 to 26, 53 to 66 |
| Busiest node's host | 96% | 72 to 78% |
| Silent rack: GET p99.9 | 156 | 41 to 48 |
| Healthy nodes demoted | 9 | 0 |
| Slowest listing | 1.12 s | 0.70 s |

The listing code did not change. A page waits for every primary, and in run 2 one of them was saturated.

The projection from 40 nodes was too good. There 1 to 2% of the top key's reads took over 20 ms; here 5 to 6%
did, which alone is 0.1% of all reads. A write waits for the slowest of about ten relays, and the key's
reads wait for the write. Not tried: choosing relays by how fast they release their leases.

**Compaction ran in bursts.** At 40 writes a second, each write is padded to a block, so an append-only
workload still produces garbage. Most nodes copied 10 to 30 MiB in each stage, at the 256 MiB/s that applied
whenever no recovery was running. The shorter runs had hardly reached that state.

| Rate of compaction | Most bytes copied in one second, `CompactionOfSlowWritesHasNoBursts` |
| --- | --- |
| Twice the write rate, doubled for each 2% of excess garbage | 7.2 MB. What a pass has copied counts as garbage until it ends. |
| Five times the write rate, doubled by the excess at the pass's start | 22 MB. In a small store, one segment is 30% of the allowance. |
| Five times the write rate, plus the excess over 10 s (chosen) | 2.5 MB |

We took these bursts for the cause of the PUT tail, and the commit message says so. The evidence is
weaker than that. Compaction was running in the first stage too, whose PUT p99 was 19 ms, and on 40 nodes
the change gains little. Alternating runs of 60 s, with a restart before each:

| PUT p99, p99.9 (ms) | First | Second | Third |
| --- | --- | --- | --- |
| Before (`69e6265`) | 13.6, 30 (hardly compacting) | 15.4, 35 | 17.4, 41 |
| After (`ebf7a3e`, which also has smaller steps) | 13.3, 29 | 15.1, 39 | 15.9, 31 |

A steady stage with this change was started on the 600 hosts, but they were released by mistake before it
ran, and the budget did not allow another cluster. So it is not known how much of the PUT miss it removes.

## Re-copying on one-core hosts

An unthrottled recovery is bound by the core: 13.1 MiB/s per node, with 13% of all CPU spent on clearing
pages for the page cache and the object cache. Reading past both caches was among the changes that raised it
to 15.3, and with it the target. Under load the steered rate stays near its floor, because steal time alone
makes many of its windows late. It copied 1.6 MiB/s at `b444f60`, where 11 groups were still not clean after
142 s, and 1.3 at `ebf7a3e`. A fixed 8 MiB/s showed that a bolder controller would not pass either: it
copied 3.7 MiB/s, and doubled PUT p99.

## Random faults on 15 nodes

Nothing broke. A single load host was used on purpose: over 20 minutes, the clocks of several would
have drifted about 20 ms apart, and widening 2 ms operations by that would hide short stale reads. It
was on neither side of the rack partitions, so it reached deposed primaries as well as new ones.

One host happened to be destroyed during a power loss of all nodes. Requests failed for 72 s, until
its empty replacement had booted. That is the price of S15, and an operator should expect it.

## 1,000 nodes on the final code

On a host with steal time, one run of each: `412c1e9` had an idle CPU of 2.0% and a steady GET p99 of
38 ms, and `e72db33`, from before the relays, 1.82% and 33 ms. Both are far above the 1.39% and 3.4 ms
that `636ab4b` had on a quiet host, so most of the rise is the host's. Two runs of `0184371` on a quiet
one gave 1.54% and 1.35%. A late write stall appeared in one of those two, and in the run of `e72db33`
(the worst group at 8.2 s). It was not traced; the disk that 1,000 nodes share is the first suspect.

## 600 nodes with flow control

`peak.toml` ran three times on the same hosts: 2653389, 622862f and eda1a13. [The results page](../docs/results.md#600-nodes)
has the last two. The first and third read back every upload, their sampled histories were linearizable, and their scrubs
were clean. 622862f read back every upload too, and had no other check. No history was checked of the third run's viral stage, which two of the 75 load hosts missed
because their read-back overran.

Nothing collapsed, and three problems remain. The causes below are read from the nodes' metrics, and no experiment has isolated them.

| Symptom | Observation | Next experiment |
| --- | --- | --- |
| 19,758 and 16,174 requests failed at twice the load, nearly all as refusals. | The median host was 81 to 85% busy, and a tenth above 94% in the first run. The sampled refusals name a few such hosts. One was the primary of two keys of rank 28 and 30. | `client_shed_load = false`, to see whether waiting suffices; `relay_reads_per_s = 100`. |
| The viral object's p99 was 115 to 123 ms. | It had the most relays, 16, and each took 440 reads a second, where 250 are intended. Five were 80 to 90% busy. The object's leases were revoked 11 times a second, and reads waited 3 to 10 ms inside the relays. | More than 16 relays; replication during the revocation. |
| Up to 29 nodes were demoted at once, with about one epoch a second. | Their round trips took 76 to 158 ms, against a limit of 75. In a uniform surge, a weak host receives no more than the others, so it does not count as busy. | Whether demoting them helps or hurts at 85%. |
