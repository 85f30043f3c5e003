# The time of `make test`

## Problem

Every change waits for the whole run. Its suites with real processes ran in turn, single test programs ran for minutes on one core, and
each preset parsed the same headers for every file.

## Changes

All figures are single runs on a busy machine with 32 cores.

| Change | Effect |
| --- | --- |
| Precompiled headers | The release preset builds in 74 s instead of 106, although it has grown. |
| clang-tidy 22, which skips system headers | 2.3 times as fast as version 19 on two files. |
| One ctest entry for each suite | Not measured by itself. |
| Scripted scenarios for five rules that took thousands of seeds | One of them had taken 204 s. |
| The three suites with real processes run at once, from 24 jobs | They take 8 to 11 minutes each, mostly waiting. |
| A paced closed loop against sanitized servers | An open loop without errors asserts a speed, which a sanitizer cannot promise. The release build keeps it. |

The whole run takes about 430 CPU-minutes. It took 22 minutes beside other builds, so the target of 15 is not shown for an empty cache.

## Before 0.5.0: the run is bound by CPU

A run took about 20 minutes. In CI, entries of `ctest` got about 6% of a core, so their order and size matter only at the end.
The CPU times are from single runs on a busy machine.

| Work | CPU time | Elapsed in CI |
| --- | --- | --- |
| 100 seeds | 32 to 42 s | 650 s |
| `scale_failover_latency` | 56 s | 987 s |
| `StoreCrashTest`, the last but one to start | 116 s | 297 s |
| All 40 searches for a seed that detects a weakened rule | 9 minutes | |
| clang-tidy, estimated from 9 of 800 files | 40 minutes | |
| `lint` | 21 s | |
| One start of `picket`, as in each poll of the status | 21 ms, and 84 ms with TSan | |

Three long suites of unit tests now start first. Its effect on the whole run was not measured.

Two changes were rejected, because each alters the conditions of the fault tests: polling less often, which can miss a transient state, and
more workers for the TSan suite. That suite alone takes 14 minutes with seven workers, so 15 minutes for the whole run needs both more workers and less CPU time.
