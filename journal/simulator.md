# The simulator

**Problem.** The promises must hold in executions that real clusters reach once in months. The goal was
100,000 seeds in about 10 minutes on 32 cores, so 0.2 s of CPU each, and evidence that they can fail.

## Choices

| Choice | Alternative | Why |
| --- | --- | --- |
| The real store on a simulated disk, with an index in memory | A model of the store | Torn writes, compaction and recovery are where storage bugs live. Files are lists of shared blocks, so a disk image is cheap. A seed costs 0.08 to 0.11 s, and no function has over 4% of a profile. |
| P1 is checked by searching synced bytes for a token in each put | Asking the store what is durable | The store is under test too. Both ways of acknowledging before the sync fail on the first write of seed 1, with no power loss needed. |
| One child process for each seed | Threads | A failed check or an endless loop names its seed and ends nothing else. |
| Each seed uses a random subset of the kinds of fault | All kinds always | Not compared. The reasoning: a rare combination needs its few kinds to be frequent. |
| Client writes are never duplicated | Duplicating everything | TCP does not, and a definite refusal cannot be kept if the refused request arrives again. |

## What made the seeds stronger

Weakened rules were the measure. The first version missed these in 600 seeds each.

| Missed | Why | Change | First failing seed afterwards |
| --- | --- | --- | --- |
| `no_joint_interval`, `finish_joint_early` | The partition came microseconds after the map had been sent. | Drop the maps of the old side first, then cut it off. | 2 and 2 |
| `snapshot_without_requests`, `store_forget_requests` | Requests timed out before a snapshot or a restart could intervene. | Lose one client's replies for seconds, and allow 10 s timeouts. | 42 and 66 |
| `verify_before_catching_up`, `store_ignore_damage` | Probably a lost write was overwritten before any read. | Flag any primary that appends over an acknowledged entry; vary when the second replica falls silent. | 567 and 401 |

The changes were made together, so their separate gains are not known.

Five rules still need scripted executions: the seeds did not find them in 600 to 1,500 tries.
Running every scenario under every weakened rule also exposed scripts that passed for the wrong reason:
the split during a move came after the map, the late backfill report was overtaken by a fresh one, and
the delayed snapshot never reached the rule that it was meant for. The first two were corrected, and the
third got a second scenario.

## Not simulated

CPU time, bandwidth and full socket buffers, so latency means little. RocksDB's own files. A pause in
the middle of an event. The gateway. Rebuilding the monitors and accepting a loss, which are outside
the fault model. Random seeds do not use multipart uploads or delete buckets.
