# The store

All timings are from a 32-vCPU VM with one virtio disk that other builds and tests kept at a load
average of 20 to 85. Latencies varied tenfold between identical runs. CPU times and counts were
steadier, so most choices rest on those.

## How the index and the log stay consistent

The problem: an entry may stay unapplied for hours, or be replaced, and RocksDB flushes when it likes.

| Option | Verdict |
| --- | --- |
| Replay from the oldest unapplied entry | One group without a quorum pins the whole log. Not built. |
| Copy unapplied entries to the head of the log at each checkpoint | Replay must then skip by sequence, and order that against removals and snapshots. Not built. |
| Every index batch mirrors the durable log up to one frame, unapplied entries included | Chosen. Any prefix of batches is a checkpoint, and recovery calls the same function as a completed write. |

Its cost is a few rows for each changed group in each batch. The batch delay below pays for that.

A snapshot is staged in a new table, so its install is one small batch however large the group is.
Recovery and compaction write the same record, "another copy of this version's body". It is valid
whenever the version matches, so their races with each other and with installs need no locks.

## Torn writes and damage

- Each frame names the last frame that was durable when it was issued. The last frame of an idle node
  has no successor, so the disk probe, which had to write something anyway, names it.
- A new segment for each start would be the simplest way to fence off the frames beyond a torn tail.
  It was rejected because a crash loop on a full disk would run out of segments. Frames carry a
  generation instead.
- Each frame lists the groups of its predecessor, so one flipped bit rolls back those groups and not
  all 200.
- A lost index is not rebuilt from the segments: compaction drops deletes, so a rebuild would revive
  objects. The segments are kept until space is needed, but no tool reads them yet.

## CPU for each write

A profile of a 6-node cluster at 88% reads of 4 KiB put 18% of node CPU in the index thread, mostly
in the memtable's skip list. The store-only column is `store_benchmark objects=25000 groups=64 fill
rate=10000 read_fraction=0 run`: CPU off the loop, kernel I/O threads included, in three interleaved
runs. Each row adds to the one above.

| Change | Store only, µs per write | Cluster at 100,000 ops/s, cores in index threads |
| --- | --- | --- |
| Batches every 50 ms or 1,024 entries | 30.8, 30.7, 31.6 | 0.84, 0.86 |
| Every second or 2,048 entries | 28.1, 27.1, 29.1 | 0.60, 0.57 |
| Insert hint for each kind of row | 26.3, 25.8, 28.2 | not measured |
| No lookup when the cache has the previous row | 24.0, 21.3, 25.9 | not measured |

The longer delay gains more in the cluster, where backups hold an unapplied entry of most groups at
each batch. It costs nothing in durability, because only a flush makes a batch durable.

Filling 12.5 million objects took 15.7 µs of the loop for each with glibc's allocator, and 5.1 µs
with tcmalloc (one run each, with the three changes above between them). The profile had `malloc`
on top, so the benchmark now links the allocator that the program uses.

**Writes in flight.** At first two small writes could always be in flight. At 10,000 writes/s that
made 1.5 to 3 records for each sync, and a sync costs 30 to 150 µs of CPU (disk-io.md). Frames become
durable in order, so the second write gains at most the rest of the first. Small records now wait
unless the write in flight has taken 1 ms. The comparison of one with four writes in flight was
inconclusive: other load moved the median write latency between 0.3 and 20 ms.

## Compaction

8 GiB of 6 KiB objects, uniform replaces and 5% deletes. Space is the peak of all files over live
bodies.

| Version | Writes/s | Space |
| --- | --- | --- |
| One pass, copies after entries | unpaced, 25,000 to 51,000 | 2.77× after 90 s, and growing |
| Up to four passes, copies first when behind | unpaced, 45,000 | levels off at 2.1× |
| Rate follows clients' writes only; limit 1.42 | 10,000 | 1.61× |
| Limit 1.35, faster ramp | 10,000 | 1.43× |

- Wrong guess: that the disk would limit compaction. A pass reads, looks up and writes in turn, and
  scanned only about 200 MB/s.
- Wrong guess: that the rate could follow all bytes written. Compaction then fed on its own writes:
  after a burst it ran at full speed under a light load, and read p99 was 360 ms.
- Not built: stalling clients' writes until compaction catches up. It would hold 1.5× at any rate, but
  would also stall them after every large delete or group move, when space is plentiful.
- A small store that is busy may hold 512 MiB of garbage. With 200 MB of live data and 47,000
  writes/s it then moved 2 MiB for 938 MiB written, because segments died first (measured with 1 GiB).
- Later changes are in [compaction.md](compaction.md).
