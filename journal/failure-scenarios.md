# The failure scenarios, with and without each mechanism

## Problem

A scenario that passes proves little unless it fails without the mechanism that it is meant to
test. `tools/run_scenarios.py --set KEY=VALUE` switches each one off. The runs with default settings
are in docs/failure-latency.md.

## With and without

30 nodes in 5 racks at 10,260 ops/s on a 32-vCPU VM, three clusters at a time on one disk. "With" is
the range of three runs at `3600215`. "Without" is one run at `68d9757` unless stated. Every history
was linearizable. Latencies are in ms.

| Mechanism | Switch | Scenario and figure | With | Without |
| --- | --- | --- | --- | --- |
| Hedged reads | `client_hedged_reads=false` | `t2-read`, affected GET p99 in the first 10 s | 2.9 to 3.1 | 303 |
| Hedged reads | the same | `t3-pause`, GET p99.9 | 2.2 to 2.4 | 786 |
| Demotion | `demote_slow_disks=false`, hedging off on both sides | `t2-read`, affected GET p99 after 10 s | 1.1 (one run) | 303 |
| Epoch batching | `epoch_interval_ms=0` | `t3-pause`, epochs for 6 nodes | 2 to 3 | 8 |
| Flap damping | `flap_backoff_ms=0` (`370fa11` against `83f5e41`, busy machine) | `t4-flap`, most failovers in a group | 1 in 37 to 40 flaps | 36 in 36 flaps |
| Flap damping | the same | affected PUT p99 while flapping | 45 to 47 | 655 |
| Retry budget and backoff | `client_retry_budget=false`, `client_overload_backoff=false` (`3600215`, one cluster) | `t6-overload`, goodput at 328,320 and 656,640 ops/s | 226k to 269k, 284k to 309k | 192k, 229k |
| Hot-object cache | `client_cache_bytes=0`, `client_share_validations=false`, `client_spread_hot_reads=false` (`3600215`) | `t7-hot` at 36,284 hot reads/s, CPU of the primary | 26% (one run) | 48% |
| The same | | GET p99 and PUT p99.9 of other objects on that primary | 5.5, 38 | 10.2, 68 |
| Gradual return of primaries | `primary_returns_per_s=0` (`3600215`) | `t4-resume`, worst PUT p99 against steady | 6.1 to 6.5 against 3.1 to 3.3 | 20.5 against 20.5 |
| Lease reads | `read_mode=quorum` | `t1-steady`, GET median and p99; server cores | 0.25, 0.86; 2.2 (`7778ec8`, one cluster) | 0.42, 1.9; 3.6 |
| Steered recovery | | see recovery-rate.md | | |

What these do not show:

- The 2-of-3 commit has no switch. With hedging and demotion both off and every sync 300 ms late,
  the affected PUT p99 was 3.3 in the first 10 s, so it alone masks slow syncs. It was 18 afterwards,
  and a second cluster showed 16 in the same period, while the third was being deleted.
- The return of primaries is undecided. Its run shared the disk with the two hot-object runs at five
  times the load, which raised the steady p99 to 20. Those two missed T1's PUT p99 on all primaries
  alike, for what is probably the same reason.
- Without the retry budget goodput fell by about a quarter but did not collapse. The client's limit
  of 8,192 requests in flight was still on, and the errors that were printed came from it.
- The two sides of the lease comparison differ in commit and in neighbors. Against the steady
  seconds of the two clusters beside it (GET p99 0.99), quorum reads still double the p99.
- At the target's load per node, 20% of the reads are 2,000 a second, which is no strain. The
  comparison uses the 36,000 a second of the full cluster (`--param load_factor=5 --param
  hot_fraction=0.8`).

## Misses

- **Return after a power loss**: PUT p99 20 and 10, against 7. One second is slow (42 and 16). A
  restarted node of a small test read 41 MB within its first moments, its whole log since the last
  checkpoint, and in the scenario six nodes do that on the disk that all share. Another cluster on
  the same disk had a slow second at the same time. On tmpfs the figure is 1.9. Checkpoints by time
  would shorten the replay, at the price of more index flushes; not tried.
- **All syncs slow**: affected PUT p99 6.4, 7.2 and 11.0 against about 8. The window has 1,260 writes,
  so 13 slow ones decide it. Without demotion it was 3.3, which points at the handover of 195 groups
  at once. Not confirmed.
- **Overload**: 79.4% in one run of three, and 79.5% in an earlier one. Goodput rises with the offered
  load, so the maximum is at the heaviest step. One likely cause is the workload: when uploads are
  refused, more reads find nothing, and those are cheap. Not confirmed.
- **A killed rack**, at `68d9757`: one of two runs had a GET p99 of 287 in the second of the kill.
  T3's scenarios cover silence only, so no figure limits this.

## Wrong guesses about measuring

- Different scenarios side by side on disjoint cores seemed independent. They are not: one cluster's
  start or deletion raised the others' PUT p99 from 2 to between 12 and 22 for seconds, on a file
  system mounted with `discard`. The recorded runs start identical scenarios together, with
  `--keep-data`.
- On a machine with a load average of 50, steady PUT p99 was 16 to 180, which hides everything but
  counts and 300 ms effects.
