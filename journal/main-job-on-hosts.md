# Where the time goes on 405 nodes, before and after the work on recovery and the tail

[The previous table](where-the-time-goes-0.5.0.md) showed a re-copy at ten times its limit, and a long tail without a zone.

## Questions

One machine carries a twentieth of the main job's load, and its processes share one disk and stall together. So these questions needed separate hosts:

1. What does the last receiver of a re-copy wait for, and how fast is an unthrottled re-copy on the same hosts?
2. Where do the slowest requests spend their time, with and without a zone?
3. What causes epochs while nothing fails?
4. What did the safety fixes since release 0.5.0 cost, and what does each change against 1 to 3 gain by itself?

We used [60 nodes](#the-traces-on-60-nodes) for these, and the largest size that we could get for the comparison with 0.5.0.

## Result

| Goal | Commit 63003b34 | Release 0.5.0 | Verdict |
| --- | --- | --- | --- |
| A re-copy ends within twice the idle 6 s | 90% of the groups after 12 to 15 s, the last after 25 to 41 | 30 to 31 s, and over 45 | **Missed** |
| Its p99 is at most 1.5 times steady | 1.0 to 1.2 times | 0.9 to 1.6 times | Met |
| Without a zone, p99 and p99.9 are within 1.5 times the limit | GET p99 is 1.9 to 2.9 times, and p99.9 1.2 to 3.6 times | 1.8 to 3.1, and 1.8 to 4.2 | **Missed**, with no gain that three runs can show |
| At most one epoch a second while nothing fails | 15 to 17 in 20 s | 25 to 31 | Met over 20 s. One window of 10 s had 11. |

None of 111 million requests failed. All 13.7 million uploads were read back, and 1.7 million sampled operations were linearizable.
Three runs, two of them of the new build, ended with a scrub of 4.1 million objects, which found no mismatch.

## Method

**This is 405 nodes. The full size is 600,** but no more than 500 machines were available. There were 15 racks of 27 one-core hosts in three zones, 5 monitors and
27,000 groups, with TLS and default settings. 176 clients on 88 two-core hosts sent 138,500 `cinderlane` requests a second.

Each run had a new cluster on the same hosts, with 5,000 objects for each node. The builds alternated three times, starting with the new one. The timeline is shorter than `zone_loss.toml`:
20 s are steady, a zone and the leader pause for 40 s, a rack pauses 25 s after their return, and it is marked out 3 s later. The load ends 45 s after that.

Other tenants took 1.2 to 2.1% of the median node host's time, 9 to 15% at the 90th percentile, and 64 to 72% at the worst. That is calmer than the 360 hosts, so do not compare the two tables.
The load hosts were 45% busy, and the worst lost 33 to 61%. All of them are counted.

## Single requests, in ms

A cell has the three runs in their order. The limit is the floor of the same run; without a zone, it is the slower of two independent echoes.
A dash marks a window in which over 0.1% of the floor's PUT probes [were lost](#what-went-wrong-in-the-measuring). The medians differ by at most 0.6 ms between the builds:
GET 2.6 to 3.6 with a limit of 2.5 to 4.2, and PUT 5.2 to 7.3 with a limit of 5.3 to 8.1.

| Phase | Build | GET p99 | Limit | GET p99.9 | Limit | PUT p99 | Limit | PUT p99.9 | Limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | New | 49, 42, 45 | 46, 40, 38 | 184, 131, 131 | 205, 143, 149 | 72, 61, 53 | -, 59, - | 270, 311, 193 | -, 261, - |
| | 0.5.0 | 47, 35, 43 | 42, 30, 36 | 135, 72, 107 | 126, 100, 107 | 82, 49, 72 | 66, -, 60 | 721, 279, 320 | 210, -, 239 |
| No zone: first 10 s | New | 113, 129, 129 | 45, 44, 52 | 385, 492, 377 | 128, 138, 187 | 459, 1,032, 705 | -, 65, - | 737, 1,344, 999 | -, 207, - |
| | 0.5.0 | 217, 121, 172 | 92, 46, 55 | 1,081, 467, 672 | 397, 111, 313 | 885, 557, 885 | 139, -, 79 | 1,573, 983, 1,278 | 436, -, 617 |
| Its other 30 s | New | 84, 94, 80 | 43, 39, 41 | 352, 311, 328 | 126, 126, 270 | 104, 121, 96 | 66, 66, - | 426, 401, 385 | 265, 233, - |
| | 0.5.0 | 94, 74, 107 | 54, 41, 47 | 303, 221, 410 | 115, 124, 178 | 115, 94, 135 | 80, -, 71 | 401, 279, 483 | 225, -, 245 |
| It returns: first 10 s | New | 66, 46, 58 | 49, 29, 40 | 279, 98, 188 | 154, 87, 272 | 96, 68, 80 | 70, 47, - | 385, 209, 311 | 265, 168, - |
| | 0.5.0 | 64, 51, 57 | 43, 29, 38 | 184, 148, 193 | 143, 87, 94 | 96, 74, 98 | 55, -, 54 | 287, 287, 279 | 213, -, 172 |
| A rack pauses: 3 s | New | 54, 51, 41 | 35, 37, 30 | 160, 205, 156 | 77, 126, 100 | 160, 131, 107 | 55, 67, 42 | 557, 410, 426 | 137, 180, 331 |
| | 0.5.0 | 54, 46, 56 | 36, 34, 35 | 352, 672, 270 | 136, 575, 73 | 168, 217, 176 | 53, -, 57 | 967, 705, 623 | 304, -, 136 |
| Its re-copy | New | 56, 47, 48 | 44, 39, 40 | 172, 172, 152 | 140, 152, 128 | 72, 65, 63 | 62, 60, 52 | 221, 234, 197 | 225, 230, 169 |
| | 0.5.0 | 59, 54, 47 | 49, 48, 39 | 246, 311, 184 | 193, 242, 150 | 82, 76, 66 | 68, -, 57 | 320, 393, 352 | 273, -, 296 |

Only with a paused rack and during the re-copy is p99.9 better in every run than in every run of 0.5.0. The floor moved with several of the other differences, so three runs do not establish them.
The top key's steady median was 26 to 32 ms in both builds.

## Phases, in s

| Phase | Build | Half | 90% | Last | Limit, and how it was counted |
| --- | --- | --- | --- | --- | --- |
| The zone's failover: a node has 80% of its new primaries | New | 0.8, 1.5, 1.0 | 1.0, 1.5, 1.3 | 4, 5, 3.8 | About 0.3: the fastest election took 0.14, and one commit follows. |
| | 0.5.0 | 1.3, 0.8, 1.3 | 1.3, 1.1, 1.5 | 2.3, 4, 5 | |
| The zone catches up: groups clean | New | 4.6, 3.9, 4.1 | 4.6, 4.5, 4.8 | Over 25 | 3.4: 26 MiB for each node, at the idle re-copy's rate |
| | 0.5.0 | 4.1, 2.9, 3.2 | 4.8, 4.4, 4.2 | Over 25 | |
| A rack's re-copy: a receiver has its bytes | New | 11, 10, 10 | 16, 15, 14 | 24, 24, 29 | 6: an unthrottled re-copy of the idle cluster, with 46 MiB for each of 108 receivers, against 39 here |
| | 0.5.0 | 20, 21, 20 | 41, 42, 41 | Over 45 | |
| The same: groups clean | New | 9.0, 8.8, 8.6 | 15, 12, 12 | 41, 25, 28 | |
| | 0.5.0 | 15, 13, 15 | 31, 30, 31 | Over 45 | |

The 6 s are one run of 0.5.0. The new build's idle run took 7, 8 and 12 s, with an election after 1 s. In those two runs, 12 and 79 groups were still not clean after 15 s, which we did not trace.

### Why the last ones were last

- **The failover is a wait for others.** Three of the six runs needed two or three elections, and two of those had their last after 1.4 s. Writes of a third of the groups wait for the failover, so PUT p99 was 0.5 to 1 s in the first 10 s.
  We did not split the time after the election between the map and the activation. The column "Last" also counts demotions in the first 5 s, so it is an upper bound.
- **The catch-up waits for one slow machine,** the same in all runs. It was 0 to 4% idle before any fault: other tenants took a third, and the tunnel and kernel half. It fetched at most 1 MiB/s.
  The node before it finished after 8, 9 and 11 s, against 12, 13 and 12 with 0.5.0. That slow machine also caused the re-copy's 41 s, because it was still catching up.
- **The re-copy's last receivers are now mostly slow machines.** In two runs the last one lost 65% of its time and was 2 to 4% idle. With 0.5.0, most of the last ones were a third idle, and throttled.
  In the third run, two receivers that were half idle finished after 21 and 24 s with no body to fetch for most of that time. They waited for others, and we did not trace for which.

## What the node hosts did, in % of their one core

This is the second run of the new build. In the steady phase and without the zone, the idlest 90% differ by at most 3 points in any run of either build.

| | Picket, user and system | Network tunnel and kernel | Probes | Other tenants | Waiting for the disk | Idle | Messages received a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady: the idlest 90% | 7.7 + 3.8 | 32 | 1.1 | 2.4 | 0.9 | 52 | 915 |
| Steady: the other 10% | 8.4 + 4.1 | 33 | 1.6 | 26 | 1.3 | 26 | 746 |
| Without the zone: the idlest 90% | 8.8 + 4.6 | 38 | 1.1 | 2.3 | 0.7 | 45 | 1,136 |
| Without the zone: the other 10% | 9.9 + 5.4 | 39 | 1.6 | 21 | 0.7 | 22 | 1,079 |
| The returning zone: the idlest 90% | 12 + 4.0 | 29 | 1.1 | 4.2 | 1.6 | 48 | 721 |
| The re-copy's receivers: the idlest 90% | 13 + 5.1 | 37 | 1.1 | 4.2 | 1.3 | 38 | 1,092 |
| The re-copy's receivers: the other 10% | 16 + 5.8 | 38 | 1.6 | 26 | 0.7 | 13 | 869 |

| In each run | New | 0.5.0 |
| --- | --- | --- |
| Epochs during the re-copy | 132, 115, 130 | 206, 243, 231, and it had not ended |
| Nodes demoted at the end of the steady phase | 28, 16, 7 | 8, 10, 10 |
| Handovers from a running node | 5, 3, 3 | 6, 3, 11 |
| Mark-downs of a running node | **7**, 2, 3. The seven were all of the slow machine. | 3, 0, 2 |
| Elections within 1.1 s of the old leader's return | 1, 2, 1 | 1, 0, 0 |
| Other elections under load, with no monitor paused | 1, 0, 0 | 1, 1, 2 |

## What stands in the way

1. **One slow machine keeps its groups.** The last 10% of a re-copy take as long as the first 90%, while 100 other receivers have finished. Nothing gives its groups to them.
2. **Without a zone, a request needs both members,** and the busiest tenth of the hosts still receive 95% of the usual messages. [request-tail.md](request-tail.md) has what was tried.
3. **Elections.** A paused leader's return was followed by one in four of six runs, and the monitors, on one-core hosts that lost up to 17%, had others without a fault. Neither was traced.

## The traces on 60 nodes

Two sets of 60 one-core hosts had 3 monitors and 12 two-core load hosts each, at the same load per node. A temporary patch logged the attempts of each request above 50 ms.
[recovery-tail-limit.md](recovery-tail-limit.md), [request-tail.md](request-tail.md) and [stalling-hosts.md](stalling-hosts.md) have the changes, and what each gained.

| Question | Finding, before those changes |
| --- | --- |
| The re-copy | It took 31 s, against 3.8 s idle. Three receivers' allowed rates summed to 243 to 256 MiB until their last byte. Their 52 snapshots were charged 208 MiB, for 44 MiB of bodies. |
| GETs above 120 ms without a zone | 49% waited for the primary, and 91% of those for two hosts that were short of CPU and not demoted. 35% waited for an echo, 10% for the witness, and 6% for the client's window. |
| Steady PUTs above 100 ms | 98% waited for the primary's answer. They came in the seconds in which its host was short of CPU. |
| Steal time | It comes mostly in slices under 10 ms. A host that lost 40% had only 4% in longer stalls, and the longest stall of any host was 106 ms. Delays of 300 ms are queues on a slow CPU. |
| Steady epochs | Most returned the primaries of about three nodes that the preload had got demoted. |
| The safety fixes | They cost nothing that we could measure. In three alternating pairs, a node used 10.5 to 11.0% of its core with 0.5.0, and 10.4 to 11.1% with them. The GET medians were 2.6 to 3.0 and 2.6 to 2.9 ms. |

Two runs showed a slow primary that resends kept saturated. In one, its messages rose from 1,190 to 2,965 a second, and 94 requests failed. In the other, puts timed out for 30 s.
[That was fixed](bugs/resends-keep-a-primary-slow.md) after the last run on 60 nodes, and did not show as errors on 405.

## What went wrong in the measuring

- **The floor lost PUT probes.** In a first run of 0.5.0 on 405 nodes it lost 0.4%, and we discarded that run. It had no error, and its re-copy also took over 45 s. The probes went between random pairs of hosts, and this network
  delays the first packet of an idle pair. With 16 fixed peers for each host, three runs lost none in their first 30 s. The other three still lost many at two or three hosts, so that was not the whole cause.
  The earlier tables' PUT floors on 360 and 600 hosts used random pairs, and may be too high.
- **One load host can set the p99.** With 12 load hosts, one that lost half of its time raised GET p99 from 9 to 50 ms. The entries on 60 nodes therefore also give the calmer half.
- **Three runs resolve little.** With the same build and the same injected stalls, GET p99.9 in a zone's first 10 s ranged from 0.6 to 2.9 s.
- In most runs on 60 nodes, our scripts started a client on each node host every 3 s during the preload. That may have added to its demotions, though the old build had as many without it.
