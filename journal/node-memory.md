# A whole node with 12.5 million objects (T12)

With a tenth of that density, release 0.5.0 had taken 1,071 MiB and 4.4 disk reads for a cold GET. Neither was traced.

## Method

Three nodes each held all of 12.5 million objects of one byte, in 200 groups. `picket bench --phase preload` wrote them in 714 s, and they took 2.4 GB
on each node. Node 1 was on ext4, and the others on tmpfs. All were test builds on a shared 32-core machine with a load average of 45 to 95, so the
durations say little. **Each figure is from one run** unless three are given, because one outage and return takes 5 to 12 minutes.

Before an outage, 900,000 replaces and at least 15 s of uniform gets filled the caches. Node 1 was then killed, and objects were replaced at 16,000 to
25,000 a second, which is 40 to 70 times a real node's rate. The returns and the split ran under 1,026 requests a second. No run had an error or a wrong
result. The outages ran with tcmalloc's heap sampling (`TCMALLOC_SAMPLE_PARAMETER=524288`), from which a preloaded thread saved
`MallocExtension::GetHeapSample()` at each new peak.

## Peak RSS, MiB

| Stage | 0.5.0 | With bounded logs | With dated request ids and a 32 MiB index cache |
| --- | --- | --- | --- |
| Full caches, all nodes up | 763; 812 after the preload | 768 | 677 |
| The others, while node 1 misses 1.2 million writes and returns | **1,197** | 912 | |
| Node 1 in that return | **1,351** | 951 | |
| The others, with 6 million missed writes and `recovery_mode=unlimited` | | 981 | 845 |
| Node 1 in that return | | **1,132** | 971 |
| Doubling to 400 groups right afterwards, in 368 s | | | No new peak |
| Node 1 refilled from an empty disk, in 617 s | 390 | | |

A real node misses about 11 million writes in a day.

## Causes

Density itself costs little: the filters and block indexes of 12.5 million rows take 45 MiB. The rest was state for each group that had no bound for the node.

| Cause | In the heap sample | Change | Afterwards |
| --- | --- | --- | --- |
| With a member down, each group retained 4,096 entries of 490 bytes, although its archive had them too | 399 MiB | A node retains 32 times `log_retention_entries`. Beyond that, each group gets an equal share. | 67 MiB |
| A returning node queued up to 2,048 entries of each group for its disk | 400 MiB | [A bound on queued entries](bugs/entries-queued-without-a-bound.md) | 40 MiB |
| It kept each request id for 35 s after receiving it, however old the write was | 167 MiB | The origin bounds in the entries date them, and ids over 65 s older than the newest go | 89 MiB. That follows the rate of the missed writes. |
| The cache of index blocks held a tenth of them | 128 MiB | 32 MiB by default | 27 MiB |
| One lookup pins a block for each key, beyond the cache | Too brief for a sample | At most 4,096 keys in one step | See below |

The last cause came from reading the code, after one node had reached 677 MiB with nearly empty caches. That spike did not recur in five more restarts, so
its cause is not proven. The benchmark's keys are sequential and share blocks. In a separate program, a lookup of 65,536 scattered keys, the most
that the index writer queues, raised the peak by 262, 266 and 264 MiB. In steps it took 16, 22 and 26 MiB, and a third less CPU time. The table of
peaks was measured before this change.

## Costs

- With 200 groups behind, a member that misses more than 655 writes of a group catches up from the archive instead of from memory. The return after
  1.2 million writes took 109 s before and 142 s after. One run each on this machine cannot tell that from noise.
- A cache of 32 MiB instead of 128 had no effect beyond the noise. In three alternating runs, the nodes' CPU time for a uniform get was 161, 172 and 215 µs with
  128 MiB, and 177, 206 and 173 with 32. For a replace it was 110, 159 and 134, against 107, 147 and 118.

Not built: a smaller object cache, which at 384 MiB is now half of the heap but serves the popular objects; and a fixed share of the retention for
each group, which would have sent one busy group to its archive while the node had memory to spare.

## A cold GET costs 1.95 reads

The 4.4 was a fault of the measurement, which counted the reads of all threads. In three windows of 10 s of the same load, 0.5.0 made 1.9, 2.1 and 10.8 reads for
each lookup. The extra ones came from the segments' compaction and from RocksDB's. With both idle, the final build made 1.94, 1.94 and 1.95: one block of the
index and one body, less the caches' hits. These are read calls, whether or not the page cache answers. `t12-density` now waits until the compactions end.

## Serving after a crash

Node 1 was killed a few seconds after 190,000 writes, and its files were dropped from the page cache. It was up after 1.1, 1.1 and 2.3 s, and all 400 groups
were clean after 3.9, 2.2 and 4.6 s. The target is 10 s.

## What remains

The margin is 53 MiB on a returning node. At that peak, the allocator holds about 140 MiB of free memory. Bodies of realistic size were not tried
at this density. They add up to `write_queue_bytes` (128 MiB) while the disk lags, and the network's queues.
