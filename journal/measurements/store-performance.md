# Store performance

Unless a section says otherwise, these figures are for one store without a node or a network, at commit
`ebf7a3e`, with default
settings and without test hooks. The machine was an otherwise idle 32-vCPU VM with ext4 on one virtio
disk ([details](performance.md#hardware-and-method)). Each command ran once.

Build the program with `cmake --preset test && ninja -C build/test store_benchmark`. It checks the
version and the bytes of every read.

## 12.5 million objects (T12)

    store_benchmark DIR objects=12500000 size=16 concurrency=2048 fill crash
    store_benchmark DIR objects=12500000 size=16 disk_direct_reads=true rate=2000 read_fraction=1 \
        seconds=1 run checkpoint
    store_benchmark DIR objects=12500000 size=16 disk_direct_reads=true rate=2000 read_fraction=1 \
        seconds=5 run

Before each start, the directory's files were dropped from the page cache.

| Measure | Target | Result |
| --- | --- | --- |
| Peak RSS | 1 GiB | 735 MiB while filling, 858 MiB after the crash |
| Time to open after the crash and apply the replayed entries | 10 s | 2.4 s, for 123,350 entries and 8.1 million request records |
| Disk reads for a cold GET | 2 | 1.00 index lookups and 1.00 body reads. A lookup made 0.99 `pread64` calls (`strace`, commit `7d8e8ef`). |
| Cold GET, p50 and p99 | | 0.36 and 0.68 ms; the p99 is 5.4 ms in the first second after the crash |

A node adds its own logs and request tables to this memory, and peering to this time.
`store_cache_bytes` (384 MiB) and `store_index_cache_bytes` (128 MiB in these runs) set most of the store's share.

## A cluster with a tenth of that density

    tools/run_scenarios.py t12-density --param density_replicas_per_node=1250000

One run of a test build of 0.5.0, at a load average of 60 to 110. It had no error and no wrong result.

| Stage | Until clean, s | Peak RSS, MiB (target 1,024) | Snapshots |
| --- | --- | --- | --- |
| Crash | 1.5 | 635 | 0 |
| Return after 1.09 million missed writes | 47 | **1,071** | 0 |
| Empty disk | 63 | The same peak | 201 |
| Mark-out | 65 | 945 | 201 |

A cold GET counted **4.4** disk reads, against 2. That count includes every read of the nodes' other threads, such as compactions after the fill. [Whole nodes at full density](../node-memory.md) has the causes of both misses, and the current figures.

## The segment count of a full node

    SMALL="store_min_segment_bytes=16384 store_max_segment_bytes=16384 disk_large_write_bytes=0"
    store_benchmark DIR $SMALL objects=12500000 size=160 concurrency=2048 fill crash
    store_benchmark DIR $SMALL objects=12500000 size=160 delete_fraction=0.05 rate=2000 \
        store_max_space_amplification=1.05 run run run run

That makes about 200,000 segments, as 15 TB would have in format version 1; in extent segments, 15 TB take
about 14,000. These figures are from commit `17e7b69`, on tmpfs and a busy machine.

| Measure | Target | Result |
| --- | --- | --- |
| Peak RSS | 1 GiB | 817 MiB |
| Time to open after the crash | 10 s | 3.0 s |
| The loop's CPU time between two 500 µs timers | 2 ms | p99.9 0.6 to 0.8 ms; the maxima of four phases of 10 s were 0.8 to 5.1 ms |

The first index batch after a crash takes longer: 16 ms for 84,000 replayed entries.

## Sustained replaces and deletes (T13)

    OFF=store_max_space_amplification=10 ON=store_max_space_amplification=1.35
    store_benchmark DIR objects=1400000 size=6144 disk_direct_reads=true delete_fraction=0.05 fill \
        read_fraction=0 rate=10000 seconds=35 run run run \
        rate=5000 read_fraction=0.88 seconds=20 run \
        seconds=12 $OFF run $ON run $OFF run $ON run $OFF run $ON run $OFF run $ON run

That is 8 GiB of objects and uniform keys. Reads bypass the page cache.

| Measure | Target | Result |
| --- | --- | --- |
| Space over live data, at 10,000 writes/s | 1.5× | Peak 1.44×, then 1.36× |
| RSS | levels off | 648 to 653 MiB from the second phase on |
| Read p99 with compaction over p99 without | 1.5× | 0.73× to 1.19× |
| Write p99 with compaction over p99 without | 1.5× | 0.67× to 1.39× |

| Pair of 12 s phases | Read p99 without, with (ms) | Write p99 without, with (ms) | MiB moved without, with |
| --- | --- | --- | --- |
| 1 | 2.2, 2.6 | 4.1, 5.7 | 21, 168 |
| 2 | 2.4, 1.7 | 6.3, 4.2 | 34, 168 |
| 3 | 2.0, 2.2 | 4.5, 5.6 | 32, 163 |
| 4 | 2.1, 1.9 | 5.3, 6.0 | 38, 161 |

A phase without compaction still moves some bytes, because the running pass finishes. The 20 s phase
before the pairs, in which compaction worked off the earlier writes, had a p99 of 4.3 ms for reads and
4.9 ms for writes.

The ratios vary from run to run. For seconds at a time, with or without compaction, the median write to
this disk takes 1.7 ms instead of 0.4, for a reason that is not known. A shorter run on a faster day
(`e5535e4`, 6 s phases) had read ratios of 0.9× to 1.7× and write ratios of 0.3× to 3.7×.

## Limits

- A body of 256 KiB or more is synced before its log record, so its put waits for two syncs in a row.
- Such bodies are read without the page cache. Only `store_cache_bytes` keeps popular ones in memory, and they
  give way to small bodies until they take half of it.
- Clients' writes do not wait for compaction while space is plentiful. With unpaced writes (45,000/s,
  270 MB/s, measured before commit `7d8e8ef`), space levelled off at 2.1× and fell below 1.5× within 20 s
  of their end.
- While it is busy, a store of any size may hold `store_burst_garbage_bytes` (1 GiB) of dead bodies,
  and up to about ten segments of spares and of files that wait for a checkpoint. So 1.5× holds only
  from a few GiB of live data for each node on.
