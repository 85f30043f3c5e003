# Deleted data, and compaction on a full-size node

## Space did not return

After a quarter of a full store was deleted, a 200 MiB put failed. The garbage was 33% of the live bytes, just
below the allowance of 35%, so compaction stopped once it had freed its emergency margin.

The allowance now also depends on the free space. One fixed ratio does not fit: by estimate, keeping the
garbage at a quarter of the free space on an 80% full disk moves 11 bytes for each deleted one, and keeping it
equal moves 4. So a busy store allows as much garbage as free space, and an idle one a sixteenth.

| Three nodes of 1.4 GB, 270 MB deleted | Free MB after 3, 8 and 18 s |
| --- | --- |
| That allowance, at the usual rate of a tenth of the excess each second | 96, 120, 205 |
| And the set rate while the free space is the limit (chosen) | 99, 285, 285 |

The simulated test had passed with the first row, because it waited for 60 s.

## Erasure in a stated time

| Option | Verdict |
| --- | --- |
| Punch a hole for each deleted extent | Frees at once, but a wrong liveness decision destroys data, where compaction can only waste a pass. It also leaves thumbnails. Not built. |
| Record when each segment first had garbage | Misses recycled files, whose unwritten part holds older bodies, and copies that a crash undid. Not built. |
| Rewrite every file by age | Wears out an archive without deletes. Not built. |
| By the file's age, unless its live bytes equal all that it ever held | Chosen. Whatever is unknown counts as dead. |

A file is rewritten at most once in half of `store_erase_time_ms`. For 15 TB and 30 days that is 12 MB/s on
average.

## A full-size node

Choosing a segment scanned all 230,000 on the loop, for 7 ms. Now extent segments grow to 1 GiB, so 15 TB are
about 14,000 files, and a search visits 1,024 segments in each step and keeps its best results. The object
cache's hash table is split into 256, so that no rehash covers a million entries; that stall was reasoned, not
measured.

With 211,000 segments of 16 KiB and 12.5 million objects on tmpfs, on a machine with a load average of 30 to 50:

| Search | The loop's CPU time between 500 µs timers: p99.9 and maximum of each 10 s phase, ms |
| --- | --- |
| A lookup for each segment, repeated each tick (under `perf`) | 0.8 and 47, 1.3 and 14, 1.2 and 1.5 |
| An iterator, and a pause after a futile search (chosen) | 0.6 and 1.0, 0.6 and 2.1, 0.6 and 0.8, 0.8 and 5.1 |

The single outliers were not attributed. One stall is known: the first index batch after a crash, 16 ms for
84,000 replayed entries.

### The outliers, attributed

`perf` samples of the loop, grouped into bursts, showed two causes with 189,000 segments: a search of the
segments' tree for each operation of an index batch, and a rehash of the cache's lists by segment. Both now use a
hash table in 64 shards. The maxima of six phases of 10 s, alternating, at a load average of 60:

| Build | ms |
| --- | --- |
| Before | 1.5, 4.0, 2.8, 4.1, 1.5, 2.4 |
| After | 2.0, 2.4, 1.2, 1.2, 1.2, 2.0 |

The benchmark also added a timer for each read that the cache answered, and so measured its own timers. With that
fixed, six phases had 1.1, 1.7, 1.5, 1.3, 52 and 1.6 ms. The 52 ms came 40 s after the start, when the benchmark
trims all 3.4 million request records of its fill in one event; that cause is inferred from the time. A store of
100,000 objects had 0.7 to 3.0 ms on the same machine. The first batch after a crash is still one event.
