# The runs behind releases 0.1.0 and 0.2.0

These pages hold each run with its commit, and the analysis of each miss. [docs/results.md](../../docs/results.md)
has the current figures. The journal refers to the project's targets by these labels:

| Label | Situation | Page |
| --- | --- | --- |
| T1 to T7 | Steady load; a slow disk; a silent rack; its return; its re-copy; overload; a hot object | [scale.md](scale.md), [failure-latency.md](failure-latency.md) |
| T8 | 1,000 nodes on one machine | [scale.md](scale.md#one-machine-t8) |
| T9, T10 | Throughput beside Ceph: the 4 KiB mix; writes and large objects | [performance.md](performance.md) |
| T11 | The S3 API beside other servers | |
| T12, T13 | A store with 12.5 million objects; sustained replaces | [store-performance.md](store-performance.md) |
| T14 to T18 | Thumbnails beside originals; a degraded link; a growing cluster; 5,000 viewers; expiry | |

## Release 0.2.0 under overload

One run of each on commit `622862f`, after the pages above were written. The 600 hosts were slower than those of
[scale.md](scale.md): 57% busy, with a bare round trip's p99.9 of 64 to 92 ms. Release 0.1.0 failed on them in much
the same way. No answer was wrong, and every upload read back.

| Run | Result |
| --- | --- |
| 600 hosts, steady | GET p99 242 ms. The top key's three members were 97 to 99% busy. Other keys: 32 ms. |
| 600 hosts, after 45 s at twice the load | The third key's members received 20 times its reads, and 1,150 requests a second failed, for all of the remaining 245 s. |
| 600 hosts, all 440 s | 1,700 epochs, 649 handovers, 442 demotions, and 99 changes of primary in one group |
| 40 hosts, a surge from 150 clients | 420,000 errors, and still failing 38 s later |
| 40 hosts, eight times the load | Goodput fell from 100,000 to about 50,000 a second. |
| 40 hosts, a rack returns at four times the load | PUT p99 of 5 to 6.5 s for 12 s, in one run of two |
| One machine, a rack fails at 87% of capacity | Goodput stayed at 43%. |
