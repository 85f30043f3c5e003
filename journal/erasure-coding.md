# Erasure coding: row states and rounds

## Problem

Three replicas of old photos take two thirds of the disks for redundancy. Uploads must stay as fast as they are, so bodies are coded later, in the
background, and the index keeps three replicas. [The architecture](../docs/architecture.md#erasure-coding) has the rules.

Packing many bodies into one stripe would make reads as cheap as those of replicas. But a deleted body then leaves the disks only when its stripe is
encoded again, and the erase deadline would rewrite most stripes every month. So each body is coded by itself.

## Where the code differs from the first design

| First design | Now | Why |
| --- | --- | --- |
| Commit the pending state, then send the fragments from memory | Send them first | No body waits in memory for a commit, and 64 rows still share an entry. An orphaned fragment is one that the next agreed list lacks, which holders handle anyway. |
| A new primary polls the holders, and compares their bases with the group's last loss and last change to pending | Every interval begins with a round | No replica has to store that last change. A holder is complete only for the very list that this primary has sent. It costs one scan for each failover. A holder's restart, which touches far more groups, still costs only a query. |
| The primary decodes the bodies that are converted back | Fragments are the last source of ordinary body recovery | Each member heals by itself, also after a loss. A decode moves as many bytes as a copy. |
| The primary checks that three members have a checkpoint (E8) | The store's count of missing bodies is inexact until that checkpoint | No new message. Every user of "complete" gets the rule. |
| Holders notify the primary, which also polls hourly | One notice, and a poll every 30 s | A lost notice needs no retry. The poll also shows a full holder, for which deletes then cause a round within seconds. |
| `off` leaves pending rows alone | They become replicated again | They take 4.5 times their size. |
| A change of the code is only refused while rows exist | Rows of another code are also converted back | A rebuild from an old backup can produce them, and so can a race with the refusal. |

Encoding comes last in a round, so one scan yields both the lists and the next candidates. A state change names the state that it starts from.
A replica with a wrong index, whose row is not pending, therefore keeps its body.

## What the simulator and the reviews found

- **A merge on a former holder counted as complete.** Such a node adds no rows, so it answered that nothing was missing. A primary with an older map would have
  freed the copies. Found by reading. That merge now stores no list checksum.
- **Regular rounds starved the coding**, in 3 of the first 4,500 seeds. Any round took a converting slot if one was free, and with a short erase time the same
  groups took them in every period. Raising the priority of conversions was the wrong guess: a waiting group became due for a list, took a listing slot, and missed its turn.
  Converting slots are now only for groups with a known backlog. That costs one more scan when bodies come of age.
- **Rows of another code than the map's were lost**, by a tester on real processes. They were neither repaired nor counted, so while their conversion waited for space,
  `ok-to-stop` approved one disk after another. "They are converted back anyway" was the wrong assumption. Such a group now reports no complete holder, and each such
  report makes the monitors choose the code again. They count the bytes of rows: on the disks, unreleased fragments of the old code outweighed the live ones.
- The same tester found two ways to miss the erase deadline. Regular rounds waited for a clean group, although agreement needs only three scans. And a former
  holder got lists only while its own group's round was incomplete, although any group of the set can delay its release.
- Repairs have their own slots, and end after 4,096 fragments. Otherwise a new primary's first report, for which `ok-to-stop` waits, would queue behind hours of repair.
  The limit counts stored fragments and not attempts, or undecodable bodies would block all others.
- **A cached body was reported as undecodable**, in seeds 32221 and 65696 of 026f159c. All holders had been wiped, and the primary still answered reads from its cache. The repair
  read the local store only for pending rows, on the wrong assumption that a coded row has no local body. It asked the other members, whose caches do answer.
  The seeds failed because the simulated operator replaces only the objects that it cannot read. The repair now tries the local store for every row.
- **A periodic scrub preempted every round of a group**, in seed 29666. A member reports only its newest scan, so a scrub point just after the round's makes the list unagreed.
  The retry delay had reached its maximum of 31 s, and five scrubs took 31.7 s. Each failure thus timed the next round to just before another scrub. A preempted round now
  causes no retry delay. Letting the scrub wait for the round was not built, because it would change the group's code for a scrub interval that only tests use.

## Measurements

[The results](../docs/results.md#erasure-coding) are from a release build. Two of three runs of the case `4m` ended in a timeout of the tool, which waited for the health `ok`
after it had slowed a disk. On a loaded machine, the health then named only slow nodes. Two demotions of a node keep it slow for 640 s, which is the likely cause. The tool now waits for clean groups.

Encoding is bound by latency, at 1.3 of 12 cores. With 600 MiB in 128 groups it took 8.8 s and 316 rounds on a loaded machine, and 6 GiB took 21 s on an idle one. So about a third of the latter may
still be the rounds' fixed cost: a node converts two groups at a time, and each agreement takes several ticks of 100 ms. More slots would help only small groups, because a round takes up to 1 GiB. That was not built.

The files cannot reach 1.6 times the data with the default `store_max_space_amplification`: 1.35 times 1.51 is 2.04, before the spare segments. A lower default would cost every
cluster more compaction, and a disk that needs the space gets it anyway.

The next two are from real processes of a test build, on a machine at a load average of 60 to 85, so they are rough.

- 60 objects of 0.7 to 9.7 MB, 6+3 on 10 nodes: live bytes fell from 3.0 to 1.511 times the data, and returned to 3.0 with `replicas`.
- One group with 80,000 coded rows: a round without changes took about 0.7 s of CPU on the primary, 0.3 s on each backup and 0.1 s on each holder. The primary's peak memory
  rose by 58 MiB while they were coded. With four bodies in flight, those 1.2 KB bodies were coded at about 400 a second, bound by the holders' syncs. A round now has up to 16 bodies or 16 MiB in flight.

## Remaining risks

- A round holds its group's pending and coded rows in memory, about 600 bytes each with the lists, by estimate. A node runs up to seven rounds, or three once a group has over 40,000 such rows.
- Agreement travels with heartbeats, so a round takes up to a second however small its group is.
- `accept-loss` on a copy that was rolled back can revive a coded row whose fragments were erased after a deletion or a conversion back. That body is unavailable (E9).
