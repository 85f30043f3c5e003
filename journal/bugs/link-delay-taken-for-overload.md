# A link's delay or a short slowdown was taken for an overload (K51)

- **Found by:** models, in `test_saturated_links.py` and in a rolling upgrade, both under TSan.
- **How it showed:** Idle nodes behind links with 8 ms of added delay had a third of 300 reads a second refused. In the upgrade, one
  node's replies took 30 to 150 ms for 300 ms, and a client at 500 calls a second refused 90.
- **Cause:** The window (40 ms / delay)² suits 150 clients, whose windows add up. It left a lone client with less than one request in
  flight, whatever caused the delay. The queue that this built in the client counted as an overload after 200 ms.
- **Fix:**
  - Each reply has the node's `reply_count`, from which a client knows its share of the node's load. It may always use that share of
    32 requests (`SharedWindow`). That number doubles, up to 256, while the latency stays within 1.5 times its value at 32.
  - Unless the rate of calls has just risen (`SurgeDetector`), a queue must grow for 2 s before a call is refused. This also
    works with older nodes.
- **Tests:** `QueuedLinks`, `Slowdown` and `LongOverload`. With all nodes slow, `Slowdown` had 95 and 725 refusals before.
- **Cost:** One new field, which older programs ignore. After a lasting loss of capacity, calls wait about 2 s longer for the first
  refusal. In an overload from few clients, the nodes' queues are longer: with 2 clients, the median read took 45 ms instead of 23, at
  twice the goodput. Of capacity seeds 1 to 200, 9 missed a limit, as many as before.
  Seed 34 now also has a false demotion with quorum reads, which `known_misses.txt` lists. It was not traced.

Failed reads in 10 s on three idle simulated nodes, before and after, when the delay starts under a steady load:

| Reads a second | Clients | 8 ms on each link | 20 ms | 30 ms | 0 to 20 ms, varying |
| --- | --- | --- | --- | --- | --- |
| 300 | 1 | 929 → 0 | 2,745 → 0 | 2,902 → 0 | 301 → 0 |
| 300 | 12 | 0 → 0 | 802 → 0 | 2,240 → 0 | 0 → 0 |
| 1,500 | 1 | 12,680 → 0 | 14,690 → 0 | 14,848 → 0 | 8,149 → 0 |
| 1,500 | 12 | 83 → 0 | 12,609 → 0 | 14,078 → 306 | 46 → 0 |
| 4,500 | 1 | 42,611 → 0 | 44,574 → 0 | 44,714 → 0 | 37,909 → 0 |
| 4,500 | 12 | 22,181 → 0 | 42,288 → 534 | 43,863 → 6,301 | 9,643 → 0 |

Capacity seeds 1 to 40 now recover in time without any refusal, so the weakened rule `never_refuse` is searched from seed 74. Another model checked that.

## Left open in 0.4.0

[delay-and-queueing.md](../delay-and-queueing.md) has the design that replaced this one. It could still refuse calls in the first seconds of a delay, as [the last section](#two-later-causes-k76) describes.

A load that needs far more than 32 requests in flight to a node is refused if an overload is detected before the shared window has
grown, and the window then stays small. If 20 ms of delay begin 300 ms after a load of 4,500 reads a second, 30,842 of 45,000 fail.
`QueuedLinks.SurgeAtTheSameTimeCausesNoRefusal` is the expected failure. A tester (a model) showed it on real processes: 30 s after a
surge of 2 s, about 40% of 2,200 gets a second were still refused.

Two variants were undone:

- Growth during an overload cut that to 2,630. But in a real overload each client then took the others' requests for a link's delay,
  and the read p99 of 12 clients rose from 177 to 461 ms within 11 s.
- Growth for clients whose share is below one request got healthy nodes demoted in two more of 40 capacity seeds, both with 150 clients.

A model later found why a window that had grown before a surge is lost. Its latency adds the lower base latency, that of old writes, to the
queueing delay of reads. As the base of reads adapts to the link, that sum falls, and the window is halved down to 32. No fix was kept:

| Attempt | Result |
| --- | --- |
| The mean base of the recent samples | The tester's case passed twice, but its surge caused no refusal in those runs. The slowest refusal of `Overload` (quorum reads, 12 clients) took 1.3 s, against a limit of 1 s. That was not traced. |
| The same, and growth in an overload for a client with over two thirds of a node's replies | In the tester's case, the refusals ended with the surge, and the 30,842 fell to 1,375. Capacity seed 12 had a false demotion, unless the share was averaged over 256 replies. `Overload` then failed as above. |
| Ignoring a base that none of the last 256 samples has updated | `Overload` passed, but the tester's case failed. |
| Growth in an overload against a frozen reference latency | No gain with four clients. |
| Also requiring 800 ms of growth after a surge | No refusal for one client at 20 ms, but thousands at 30 ms. It delays the refusals of real overloads. |

## Two later causes (K76)

A model traced the windows of one client whose load rises twentyfold as every link gains 60 ms. Four of 12 seeds had refusals.

| Cause | Fix | Test |
| --- | --- | --- |
| A window closed twice within 40 ms, the second time with a smoothed delay of 26 ms. That shortened the time for which refusals wait, so it ended before the first probe. | That time only grows. | `DelayOnEveryLink.RefusesNoCall` |
| The limit of 256 requests carries 4,200 reads a second over such a link. Beyond that, a fifth of the calls were refused for as long as the load lasted. | Probes may enlarge a window to 1,024. | `DelayOnEveryLink.LeavesRoomForAFastClient` |

**The cost** is that a wrong probe can put more requests into a node's queue.

**Still open:** the delay's onset can also cause a handover. Requests that wait for the new primary then look like a queue, the window is halved, and the calls that have
waited meanwhile are refused. No fix was tried. `KnownOverloads.DelayOnEveryLinkRefusesNoCallDuringAHandover` is the expected failure.
