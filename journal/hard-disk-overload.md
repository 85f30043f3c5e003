# Hard disks in an overload

## Problem

Five bugs met in the queue of a `body_dir`. It had no deadline, no cancellation and one FIFO for reads and uploads, and clients sent queued reads
again. The gateway read chunks in pieces of 64 KiB. See [the pause](bugs/hard-disks-stay-overloaded.md), [short ranges](bugs/short-ranges-flood-hard-disks.md),
[viewers](bugs/slow-viewers-saturate-hard-disks.md), [downloads](bugs/downloads-without-read-ahead.md) and [the repair](bugs/fragment-repair-livelock.md).

The limit is the device: 8 ms and 200 MB/s give 359 gets of 70 kB a second on three disks. The goal was 90% of that in any overload, normal latency
1 s after it, and no error for a closed loop.

## Result

`tools/measure_hard_disks.py overload --nodes 3 --duration 90`, with simulated devices on a shared machine. Each figure is **one run**. The overload
lasts 15 s, between two phases at half of the capacity. Goodput exceeds 100% because reads of one object share an operation.

| Overload | Goodput before, and now | Worst p99 from 1 s after the end: before, and now | The p99 without overload |
| --- | --- | --- | --- |
| 3 times, 70 kB, 200 clients | 30%, 105% | Errors, 78 ms | 52 ms |
| The same from 12 clients | 99%, 108% | 868 ms, 72 ms | 50 ms |
| 10 times, 200 clients | Not run, 130% | Not run, **217 ms** | 51 ms |
| 3 times, 6 MiB through S3 | 5%, 130% | Errors, 210 ms | 193 ms |

Earlier runs of the first two rows, with 3,000 objects of 100 kB, had 168 and 152 ms after 1 s.

In the simulator, with seeks of 24 ms and 1, 12 or 150 clients, goodput is at least 90% for six seeds, with whole bodies, short ranges and coded bodies.

## A queued read is not sent again

| Option | Verdict |
| --- | --- |
| Announce the true delay | Rejected: it is unknown once the newest go first, and a hung disk would then hold its reads for that long. |
| Send duplicates, and cancel the loser | Kept only for hedges within their budget. Duplicates look like growth. |
| Repeat the announcement while the device advances | Chosen. A disk that hangs stops the announcements, so the old timeout still works. |

A short range now takes the path of a large body. A request that allows no large body gets no body from a hard disk either, so hedges and resends cost no seek.
Without the repeated announcements, a closed loop of 300 callers misses its limits again.

A body in a long queue leaves the client's transfer window. While it stayed, 12 clients took their waiting bodies for a fault and refused nothing: the
median of an admitted get was 6.8 s, against 30 ms afterwards. One client had 513 ms.

## Which reads to refuse

| Option | Verdict |
| --- | --- |
| Refuse above a fixed delay | Rejected without building: 256 callers in a closed loop wait 2.4 s, and must not fail. |
| Only drop at the deadline | Full goodput, but a queue of 10 s remains after the overload. It is what `client_shed_load = false` gets. |
| The client's `OverloadDetector` and `LoadShedder`, unchanged | Met the goal for open loops. But after a gradual start, a closed loop kept failing 77% of its calls. |
| That detector, with the rules below | Chosen |

The wrong guess was that a node can judge its queue as a client does. A client sees all of its callers. A node sees a part, and what one node refuses arrives at the next as growth.

| Rule | What failed without it |
| --- | --- |
| Each round of refusals needs four new steps of growth. | The 77% above |
| Growth must exceed three deviations of a random walk, less one burst. | 96 callers on 10 real nodes got 0.5% of refusals. A node's ten reads often double by chance. |
| All nodes restart their detectors at the same instants of the wall clock, every 2 s. | Rounds on six nodes fed each other, and 11% of the calls kept failing. |
| The reads that have starved are refused at those instants. | They stayed, and new reads waited up to 5 s behind them. Refusing them at each node's own times failed half of a closed loop's calls. |

Steering reads by the measured wait of each replica made a client's reads move as a herd, which looked like growth, and failed up to 17% of a closed loop's calls.
The client now only avoids a long queue for 125 ms. With 1 s, a disk became idle, and goodput was 80%.

## Coded bodies

Refusing a fragment would waste the other fragments, so reads wait in the node that assembles them. Once fragments take over 200 ms, it runs as many reads as end in that time.

| Step | Effect in the simulator |
| --- | --- |
| Ask the holders with the fewest open requests, and decode | A closed loop's goodput rose from 68% to 99%. Only the data fragments' disks had been busy. |
| Measure the rate over 1 s, not 200 ms | The median of an admitted read fell from 1.1 s to 0.4 s. Reads that start together end together, and that inflated the rate. |

## Chunks

| Option | Verdict |
| --- | --- |
| Cache the chunk in the node | It holds about 90 chunks, and a disk can feed 1,100 viewers. Kept for other readers, at the second sequential range. |
| Hold it in the gateway's memory | 5,000 viewers need 20 GiB. Used while `gateway_read_ahead_bytes` has room. |
| Spool it | Chosen beyond that. 1,500 viewers took 494 MiB. |

The first version reserved the spool's memory before it read a first chunk. The excess of an overload then waited for memory, where nothing refused it,
and the p99 was 11 s for over 3 s after the end. Later chunks [starved there](bugs/started-downloads-starved-for-memory.md) too. Chunks on SSDs are read as before: 5,000 viewers took 243 and 249 MiB, against 393 and 290.

## What remains

- **An overload of uploads.** At three times the capacity, the disks take about 43 puts of 3 MB a second, as before. But puts wait up to 7.5 s, and are normal only 12 s after the end.
  By reading, the client's write window takes bodies that wait for disks for a fault, and refuses nothing. Counting the node's other deliveries as a transfer's progress changed nothing in `KnownIssuesOfHardDisks` (a median of 5.5 s after the overload), so that may not be the cause.
- **The calls of a pause** are served in order, because they look like one burst. After 10 s at 60% busy, latency is normal 11 s later.
- **A refusal takes 0.4 s** in the median, and the p99 of admitted reads is up to 1.5 s. T6 asks for 300 ms. The evidence against a closed loop needs that long.
- **Coded reads** are normal within 3 s, not 1 s. In a closed loop whose mean wait is 60% of the timeout, [some time out](bugs/coded-closed-loop-times-out.md).
