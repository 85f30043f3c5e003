# Compaction

## Problem

The 1 MiB mix ran at 0.6× Ceph, and reads were up to 2.3× slower at the p99 while compaction ran. The
first diagnosis was made without a trace, and blamed journal commits for new extents and discards. That
was wrong: this ext4 has no journal, and a trace of every disk operation showed that no write waited for
a segment. In 5 s of the 1 MiB mix, six nodes wrote 6,053 MiB, moved 1,171 MiB, and **read 8,987 MiB**.
Compaction read each victim in full, a long frame twice, and looked up every body in it. The disk serves
reads and writes from one queue ([disk-io.md](disk-io.md)), so it spent more time on these reads than on
the clients.

## Changes

Single traced runs of `tools/compare_ceph.py --without-ceph`, each on a fresh, idle VM. The disk's speed
differs between them, so the byte counts say more than the rates. Each row adds to the one above.

| Change | 1 MiB: ops/s | Moved, read per byte of puts | 64 KiB: ops/s | 4 KiB put, CPU µs |
| --- | --- | --- | --- | --- |
| Before (`e72db33`, under `perf`) | 2,742 | 0.24, 1.84 | 44,274 | 123 |
| Find live bodies in the cache (`30cf9d8`), and cache bodies without a copy (`6255350`) | 3,301 | 0.57, 0.40 | 55,060 | 89 |
| Copy segments, and victims by age (`b8b25de`, under `perf`) | 3,324 | 0.31, 0.29 | 52,239 | 93 |
| 1 GiB of garbage while busy (`71adb83`) | 4,402 | 0.13, 0.10 | 68,839 | 82 |

The first row moved less than the second, probably because its compaction did not keep up. The two
commits of the second row were not timed separately; huge pages were also on in it, and gained nothing.
Compaction's lookups had been 15% of the CPU of a put and its reads 8%, which explains the 19% that a
put had lost since the [baseline](baseline.md).

**The cache as a list of live bodies.** Cached rows are listed by segment. A pass uses the list if it
covers three quarters of the live bytes and reading the uncached bodies one by one is cheaper than
reading the segment. Without the second condition, one run made 116,000 reads in 5 s.

**Copy segments and age.** A model of one node through the 4 KiB, 64 KiB and 1 MiB cases gave these
bytes moved for each byte written in the last case:

| Victim | Copies in the log: 512 MiB, 1 GiB of garbage | Copies apart: 512 MiB, 1 GiB |
| --- | --- | --- |
| Most garbage | 0.80, 0.36 | 0.41, 0.18 |
| Gain × age | 0.75, 0.34 | 0.22, 0.11 |
| Gain × √age (chosen) | 0.75, 0.32 | 0.26, 0.12 |

Age gains almost nothing by itself. The square root keeps a very old segment with 7% of garbage from
always going first. `HotAndColdTest` moves 116 MB with neither change, 119 MB with age only, 68 MB with
copy segments only, and 19 MB with both.

A second log with its own order would have changed recovery. It is not needed: a copy need not be logged
at all, because the original stays until a checkpoint has the new location. The format version is the
same. The limit is that a copy segment is set aside only when the head moves, so once copies outnumber
the clients' writes, the surplus goes to the log.

**More garbage.** This is a trade: a small, busy store takes 512 MiB more for as long as it is busy. It
does not affect a store of more than about 4 GiB, whose allowance is larger anyway. With 1.5 GB and 4 GB,
runs were erratic (1,592 to 3,331 ops/s, with writes of over 100 ms), possibly because the host has to
back more fresh blocks.

Large bodies have since got three eighths of it ([large-puts.md](large-puts.md)), which also explains the gap below.

**What remains.** The last row was 89% of the `fio` run after it, and looked like a pass. Three rounds
beside Ceph at `ebf7a3e` gave 55%, and three alone 59 to 64%, with the disk always busy and compaction
about 5% of its writes. `fio` itself takes only about 1,600 MiB/s while it first fills its files, against
2,500 afterwards, so the number of distinct blocks may matter. Not tried: `fio` with the store's write
size and footprint, and frames that hold several large bodies while the disk is the limit.

## The read tail

The guess was that reads queue behind compaction's large I/O. That was the smaller part. In the trace,
the p99 of the disk's reads was 0.7 to 1.2 ms with or without compaction, while clients saw 2.3 to
4.4 ms. The rest was the event loop, stopped for 3 to 4 ms at a time while an index batch ran on its
core ([performance.md](performance.md#scheduling)). Compaction merely doubled the number of batches.

With that fixed, the read p99 was 0.6 ms without compaction and 0.7 to 1.3 ms with it. Steps of 128 KiB
also within a 1 MiB frame (`e5535e4`) then cut a copy's write from 470 to 120 KiB, and the disk's read
p99 during compaction from about 0.5 to 0.4 ms. For clients, that gain is within the noise.

Unexplained: for 1 to 3 s at a time, the median write takes 1.7 ms and the p99 4.0 ms, which is one
scheduler tick. The first guess was a segment that had skipped its zero fill, and a fix for that was
written. The next trace showed the same in recycled segments and without compaction, so it was dropped.
