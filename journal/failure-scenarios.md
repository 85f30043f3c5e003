# The failure scenarios, with and without each mechanism

## Problem

A scenario that passes proves little unless it fails without the mechanism that it is meant to
test. `tools/run_scenarios.py --set KEY=VALUE` switches each one off. The runs with default settings
are in [measurements/failure-latency.md](measurements/failure-latency.md).

## With and without

30 nodes in 5 racks at 10,260 ops/s on a 32-vCPU VM, three clusters at a time on one disk. "With" is
the range of three runs at `3600215`. "Without" is one run at `68d9757` unless stated.
Latencies are in ms.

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
| Steered recovery | | see recovery-rate.md | | |

What these do not show:

- The two hot-object runs missed T1's PUT p99 on all primaries alike, probably because they shared
  the disk at five times the load. They predate the relays (relays.md).
- The overload runs predate the fix of the generator below, so both sides had too cheap a mix.
- Without the retry budget goodput fell by about a quarter but did not collapse. The client's limit
  of 8,192 requests in flight was still on, and the errors that were printed came from it.
- At the target's load per node, 20% of the reads are 2,000 a second, which is no strain. The
  comparison uses the 36,000 a second of the full cluster (`--param load_factor=5 --param
  hot_fraction=0.8`).

### Lease reads against quorum reads

`t1-steady` at `2b9f331`, one cluster at a time, alternately:

| `read_mode` | GET median | GET p99 | GET p99.9 | Servers' CPU (cores) |
| --- | --- | --- | --- | --- |
| `lease` (default) | 0.29, 0.27, 0.29 | 1.5, 1.3, 1.5 | 3.0, 2.9, 2.8 | 3.0, 2.7, 2.9 |
| `quorum` | 0.41, 0.51, 0.48 | 1.6, 2.2, 2.2 | 2.9, 3.6, 5.1 | 4.2, 4.9, 4.7 |

Quorum reads cost about 60% more CPU and 0.2 ms on loopback. An earlier series, on cores shared with
compilers, was stopped after three runs: the GET p99 with leases varied from 1.8 to 8.2.

### Gradual return of primaries

`t4-resume` at `2b9f331`, six alternating runs each. The disk was in use, so the data was on tmpfs,
and the cores were shared with other tests (steady GET p99 4 to 10). The figures are those of the
rack's 401 groups, in the 8 s in which their primaries return.

| `primary_returns_per_s` | GET p99.9 | Slowest GET | Slowest PUT | T4 met |
| --- | --- | --- | --- | --- |
| 16 (default) | 13, 11, 16, 17, 15, 29 | 34, 24, 29, 32, 25, 42 | 21, 18, 34, 26, 40, 42 | 4 of 6 |
| 0 (all at once) | 17, 33, 7, 35, 23, 12 | 36, 53, 20, 55, 38, 30 | 17, 57, 19, 74, 34, 14 | 6 of 6 |

No gain is shown at this size: the ranges overlap, and T4 holds without the mechanism. In the one
window with quiet cores, returning all at once gave a GET p99 of 1.5 and a slowest GET of 20, against
7 later in that run. The limit stays on, for the 2,700 groups of a 40-node rack on one-core hosts,
where it has not been compared.

### The 2-of-3 commit

It has no switch, so there is no run without it. A commit that waited for the primary's own disk
would make every affected PUT of `t2-sync-100` take at least 300 ms; that is by construction, not a
measurement. What is measured is that it suffices alone. In the three seconds before the demotion
nothing else helps a write, and the slowest of about 340 affected PUTs took 3.3, 4.8 and 6.3 ms
(`d54cfee`).

## Misses and their causes

- **Return after a power loss**: PUT p99 20 and 10, against 7. Six nodes replayed their logs a whole
  segment at a time, on a disk with one queue. With reads of 128 KiB (`56c341d`), the slowest second's
  PUT p99 fell from 46 to 7.7, and the scenario's figure from 32 to 5.6 (one run each; steady 6.9 and
  4.1). Catch-up needed no change. The margin is small: 0.8 ms in the worst of the three final runs.
- **All syncs slow**: affected PUT p99 11.0 against 7.8 in one run. The handover of 195 groups was
  the wrong suspect. It does not wait for the slow disk: the old primary answers the query from
  memory, and the other two store the activation entry. The slowest affected PUT in the second of the
  handover took 7.0, 4.4 and 8.3 ms. Seven later runs passed without a change for this, and in the four
  whose seconds were compared, the p99 followed the whole cluster's. The miss was probably noise from the two clusters
  that shared the disk, which counts more while a commit needs both backups.
- **Overload**: 79.4%, and later 78.8%. The cause was in the generator. Uploads and other requests
  had a timer each, and a client at its limit of requests in flight gave the free slots to the stream
  that sent first. At 64 times the load it completed 38% of the gets but 20% of the puts, and that
  cheaper mix inflated the maximum. The first guess, cheap reads of absent objects, was not needed.
  The fix turns a miss into a pass by lowering the maximum, so both sets of rates are here. The
  metric, the limits and the schedule are unchanged, and a separate review found the test as strict.

  | Generator, one run each | Goodput at 164,160 | at 328,320 | at 656,640 | Least, of the maximum |
  | --- | --- | --- | --- | --- |
  | A timer for each stream | 160,088 | 186,683 | 236,812 | 78.8% |
  | In the order of the schedule (`332aff9`) | 160,657 | 154,604 | 152,290 | 94.8% |

  One of the three final runs missed another limit: PUT p99 18.4 against 14.8 after the overload.
  Steal time had risen from 1.0 to 2.7 cores, while the disk's traffic and the CPU use were back at
  their usual level. It was not run again.
- **A killed rack**: GET p99 287 in the second of the kill. That figure is what one node of six gives
  if it fails over at once and its reads wait for the lease. Ten kills of a small cluster did not
  reproduce it, but the next kill in `t5-recovery` did (slowest GET 398 ms), and the monitor's log
  showed two nodes marked down on their peers' word alone. See bugs-monitor.md. In the six final runs
  that kill a rack, the slowest GET of that second took 7 to 18 ms.
- **Recovery time** is still missed: see recovery-rate.md.

## Wrong guesses about measuring

- Different scenarios side by side on disjoint cores seemed independent. They are not: one cluster's
  start or deletion raised the others' PUT p99 from 2 to between 12 and 22 for seconds, on a file
  system mounted with `discard`. The recorded runs start identical scenarios together, with
  `--keep-data`.
- On a machine with a load average of 50, steady PUT p99 was 16 to 180, which hides everything but
  counts and 300 ms effects.
- Separate cores do not separate the disk's work. All its interrupts and completion workers run on one
  CPU, and an unrelated test on that CPU raised the steady PUT p99 from about 3 to 8.
- Steal time moves the p99 of a second as much as most faults do, and changes within a run. The
  runner now prints it.
