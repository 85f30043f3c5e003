# The Zipf mix on six nodes

## Problem

The first version (370fa11) serves about a sixth more requests of this load ([the runs](witness-reads.md#against-the-first-version)). That gap is **still open**.

## Profile

In both versions the nodes' loops are 98% busy, over half of that in the kernel. No function of Picket has 2%. In one pair of runs on tmpfs, an iteration took 323 µs for 20 requests
and 17 socket calls, against 283 µs for 22 and 16. The load generator's threads are about 80% busy too.

## One change at a time

Three alternating runs of 4 s on 32 otherwise idle cores, with temporary switches. An earlier series had too much steal time to compare rates.

| Variant | Thousands a second | GET p99.9, ms |
| --- | --- | --- |
| Unchanged | 251, 213, 262 | 14.3, 16.9, 14.8 |
| No witness, which is unsafe | 246, 266, 267 | 15.9, 15.1, 15.4 |
| A busy node delays its socket writes by up to 300 µs while more input is ready | 276, 263, 262 | 13.3, 13.8, 14.3 |
| No pause after a shared read | 229, 268, 262 | 10.8, 9.0, 9.5 |

**Wrong guess:** the witness causes the gap. Removing it gains nothing beyond the noise. Neither does delaying the writes, which was not kept.

The pause sets the tail. The hottest keys are written all the time, so each of their reads waits for a commit, and the client took that for a queue. It now pauses only as far
as the primary's other replies are late too. A unit test shows that effect. Its gain in this benchmark was not measured on an idle machine, and did not show on a saturated one.
