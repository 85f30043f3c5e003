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
