# Where the time goes in release 0.5.0, on 360 nodes

## Questions

The rule against saturated hosts had run only in the simulator: does the main job now survive a zone's loss? Why do the last nodes finish last?
Is anything lost if every server loses power under load? One machine carries a twentieth of this load, and 30 hosts had shown none of [the earlier misses](zone-loss-on-600-hosts.md).

## Method

**This is one run of 06d04ff2 on 360 nodes. The full size is 600,** but no more than 500 machines were available.

It ran `zone_loss.toml` with TLS and default settings: 15 racks of 24 one-core hosts in three zones, 5 monitors, 24,000 groups, and 123,000 requests a second from 120 one-core load hosts.
Other tenants took 6 to 9% of the median node host's time, and 60 to 67% of the worst one's.

The load hosts were too small. The median one was 58% busy and lost another 20%, and three started the viral stage late.
So the figures for requests come from **the 40 load hosts that lost the least time**. Those of all 120 are in parentheses.

## Result

None of 43 million requests failed. All 5.4 million uploads were read back, 557,000 sampled operations were linearizable, and a scrub found no mismatch.
That does not show that the errors on 600 hosts are fixed: those hosts were 64% busy, and these 47%.

## Single requests, in ms

The limit is the floor: an echo from the same load hosts in the same run, with synced writes for a PUT. Without a zone, a request needs both remaining members,
so its limit is the slower of two independent echoes. That is too generous for a PUT, whose echo already has two hops.

| Phase | GET median, p99, p99.9 | Limit | PUT median, p99, p99.9 | Limit | p99.9 over the limit |
| --- | --- | --- | --- | --- | --- |
| Steady | 5.2, 60, 143 (7.6, 233, 590) | 4.2, 58, 195 | 9.0, 184, 606 (11, 303, 737) | 13, 126, 324 | 0.7 and **1.9** |
| A rack pauses: first 10 s | 6.4, 115, 434 (10, 360, 819) | 4.6, 69, 235 | 11, 287, 721 (15, 434, 918) | 11, 155, 425 | 1.8 and 1.7 |
| A zone and the leader pause: first 10 s | 8.1, 262, 836 (12, 385, 1,114) | 6.8, 84, 184 | 14, 393, 885 (18, 459, 1,081) | 15, 157, 384 | **4.5** and **2.3** |
| Its other 110 s | 5.6, 217, 606 (8.1, 336, 836) | 5.4, 100, 271 | 11, 270, 705 (14, 369, 868) | 12, 165, 397 | **2.2** and 1.8 |
| It returns: first 10 s | 9.7, 119, 303 (15, 319, 1,573) | 5.4, 84, 526 | 15, 238, 1,114 (20, 410, 1,638) | 13, 135, 649 | 0.6 and 1.7 |

The top key's steady median was 33 ms, six times that of the other keys. At 22,600 reads a second its p99 was 172 ms over all load hosts, which meets T7.

## Phases, in s

| Phase | Half | 90% | Last | Limit, and how it was counted | Why the last ones were last |
| --- | --- | --- | --- | --- | --- |
| A rack's failover: a node has 80% of its new primaries | 0.26 | 2.3 | 3.3 | About 0.1: detection and one commit | Not traced. Other demotions in those seconds also count as new primaries, so 2.3 and 3.3 are upper bounds. |
| The zone's failover, with an election | 0.52 | 1.0 | 4.1 | About 0.45, which the election took | Not traced, with the same caveat. 99% of the groups were active after 1.3 s. |
| The zone catches up: groups clean | 5.6 | 13 | **41** | 4.3: 77 MiB for each node at 18 MiB/s, the unthrottled rate of 40 hosts | Slower machines: the last four nodes lost 13 to 44% of their time, and the median one 6%. They had no more data. |
| A rack's re-copy: a receiver has its last byte | 25 | 49 | **over 60** | 4: 73 MiB for each of 96 receivers, at the same rate | Waiting. Six of the last ten lost at most 6% of their time, and none had more than the median's data. The throttle is the likely cause. |
| Every server restarts after a power loss: groups active | 6 | 7 | 9 | Not counted. The start commands took 3.3 s. | |

## What the node hosts did, in % of their one core

| | Picket, user and system | Network tunnel and kernel | Probes | Other tenants | Waiting for the disk | Idle | Messages received a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady: the idlest 90% | 7.5 + 4.1 | 35 | 1.3 | 8 | 1.1 | 43 | 958 |
| Steady: the other 10% | 7.1 + 4.1 | 33 | 1.8 | 40 | 0.9 | 13 | 849 |
| Without the zone: the idlest 90% | 8.5 + 5.1 | 40 | 1.3 | 10 | 0.9 | 34 | 1,167 |
| Without the zone: the other 10% | 7.6 + 4.9 | 35 | 1.6 | 39 | 0.6 | 11 | 1,022 |
| The re-copy: the idlest 90% | 9.5 + 4.7 | 38 | 1.4 | 10 | 1.1 | 36 | 1,048 |

- **The tail is the problem.** Nine hosts in ten had a third of their core free. The others had less CPU, not more work. Without the zone, the three busiest
  kept only 12 primaries but received 72% of the usual messages, and their loop waited for the CPU 60% of the time.
- The protocol needs 810 messages a second at a node: two for each of 300 reads, and five for each of 42 writes. A node received 1.2 times that.
  The TCP counters include the tunnel's own segments, so we do not know how many packets were bare acknowledgements.
- The re-copy left the disks 13% busy and the cores a third idle. Its limit of 4 s is that of an idle cluster, as in T5. If that rate takes a whole core, the spare third allows about 11 s.

## Other observations

- The monitors demoted 74 nodes as slow in 7 minutes. In the cluster's first 10 minutes, unanswered probes cost a node its primaries 250 times.
  The steady 30 s had 46 epochs, and the re-copy's 60 s had 559. A running node was marked down 8 times, each while its host lost 62 to 76% of its time.
- Every status that we read had the health `warning`, and more slow nodes than may be demoted.
- **The power loss** dropped the unsynced writes of all 365 servers under full load. All 2.0 million acknowledged uploads were read back, 229,000 sampled operations
  were linearizable, and a scrub found no mismatch. A few requests failed until 19 s after the restart, although every group was active after 9 s.

[The next runs](main-job-on-hosts.md) trace the re-copy and the slowest requests.
