# The baseline

The tag `baseline` is commit `370fa11`. It was the first commit on which the whole of `make test` was
run and passed. By then most optimizations were in (batched sends, group commit, `O_DIRECT`, tcmalloc,
index batching), so it is not an unoptimized version. Their gains are in [transport.md](transport.md),
[disk-io.md](disk-io.md) and [store.md](store.md).

## Figures

    tools/compare_ceph.py --without-ceph --nodes 6 --runs 1 --duration 5 zipf-4k writes-4k

The two commits ran alternately, three times each, on an otherwise idle 32-vCPU VM, with the servers on
12 cores. Every run had a fresh cluster and its own commit's load generator. Other benchmarks ran
between the runs. No run had an error or a wrong result.

| | `370fa11` | `636ab4b` |
| --- | --- | --- |
| Zipf 4 KiB: ops/s | 414,535, 381,478, 445,953 | 410,237, 416,595, 391,646 |
| Server CPU µs/op | 17.8, 18.9, 16.6 | 17.9, 17.5, 18.2 |
| GET p99 ms | 8.5, 9.0, 9.2 | 9.5, 8.7, 9.5 |
| PUT p99 ms | 11.0, 12.8, 13.1 | 12.0, 11.8, 11.0 |
| Only 4 KiB writes: ops/s | 79,008, 80,290, 85,338 | 81,799, 79,763, 75,120 |
| Server CPU µs/op | 97.1, 99.4, 87.5 | 113, 116, 122 |
| PUT p99 ms | 41.0, 28.2, 48.1 | 23.6, 24.1, 28.7 |

`636ab4b` is not faster: both median rates lie within the baseline's range. With only writes, its
median p99 is 41% lower, and it uses 19% more CPU for each write. A profile later traced that to
compaction's reads and lookups ([compaction.md](compaction.md)).

The same comparison with `ebf7a3e`, on another idle VM, whose host withheld about 1% of the CPU time:

| | `370fa11` | `ebf7a3e` |
| --- | --- | --- |
| Zipf 4 KiB: ops/s | 391,562, 404,628, 417,994 | 408,029, 371,284, 444,185 |
| Server CPU µs/op | 18.5, 18.2, 17.6 | 17.0, 18.4, 15.7 |
| GET p99 ms | 8.7, 8.2, 8.5 | 8.7, 9.5, 7.9 |
| PUT p99 ms | 11.5, 11.3, 11.3 | 11.0, 12.0, 10.0 |
| Only 4 KiB writes: ops/s | 60,421, 87,182, 87,060 | 100,032, 100,438, 105,126 |
| Server CPU µs/op | 118, 98.0, 94.2 | 87.3, 86.2, 83.7 |
| PUT p99 ms | 34.8, 25.1, 26.1 | 41.0, 44.0, 36.9 |

The Zipf rate is unchanged. Writes are 15% faster for 12% less CPU, but their p99 at saturation is worse,
41 ms against 26. That was not traced. In an earlier attempt, whose baseline output was lost, `ebf7a3e`
gave 427,411 to 447,716 ops/s at 15.6 to 16.2 µs, and 95,223 to 101,602 writes with a p99 of 28 to 57 ms.
