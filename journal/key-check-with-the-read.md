# The gateway's key check travels with the read

## Problem

Release 0.4.0 probed three nodes before each request, and only then sent it. An anonymous read did that twice, for its
CORS rules and its policy. Each thread kept probing the same three nodes.

## Design

- Checks, probes and the client's requests draw their numbers from one counter. A check has succeeded once a quorum has
  answered requests with higher numbers, without a newer map. The quorum is as before, and no clock takes part.
- Any reply counts. At the end of a loop iteration, the gateway probes only the nodes that its reads and witness queries
  leave a quorum short of: one for a single read, and none for a batch whose queries reach three nodes.
- A read of an object and a listing run on the unverified copy. The function that starts a response waits for the check.
  If the check fails or the copy has changed, the outcome is discarded and the request runs again, with the check first.
- Probes go to the nodes that completed the last quorum, which change with the reads. Without reads, one round in 16
  probes a further node.

| Rejected, by reasoning | Why |
| --- | --- |
| Primary and witness as the quorum | They accept a revoked key: `DeferredCheckTest.DetectsACheckByPrimaryAndWitness`. |
| Ordering replies by their send times, as the prototype did | The counter needs no field in the reply, and no clock. |
| Comparing only the key after the check | Policies and CORS rules would each need their own comparison. A repetition covers all. |
| A random third node | A paused rack would delay a fifth of the reads by a retry, until it is marked down. |
| Deferring the check of every GET | Calls on buckets may rely on the map that the check brings up to date. |

## Measurements

One machine, shared with other work and with other tenants. 4 KiB objects, 88% reads, signed, with 0.4.0's load generator.
The new builds have test hooks. "Serial" has witness reads and counts replies, but checks before it reads.

Six nodes, the gateway and 256 callers on eight cores, in three alternating runs:

| | 0.4.0 | Serial | Deferred |
| --- | --- | --- | --- |
| Thousands of requests a second | 17.0, 25.0, 29.5 | 26.4, 33.5, 29.7 | 19.5, 37.4, 33.7 |
| The gateway's CPU for a request, µs | 102, 81, 75 | 84, 74, 78 | 94, 68, 70 |
| The nodes' CPU for a request, µs | 138, 112, 104 | 86, 77, 82 | 95, 70, 72 |
| The gateway's system calls for a request | 3.5 | 3.4 | 3.1 |
| Packets for a request | 5.3 to 5.4 | 3.8 to 3.9 | 3.5 to 3.6 |

The ratios to 0.4.0 are 1.15, 1.49 and 1.14. An earlier series gave 1.30, 1.38 and 0.41, where the CPU time of every
process doubled in the last run. At a load average of 53 to 99 they were 1.13, 1.20 and 1.58. So a ratio of 1.25 is not
established. Most of the saving in CPU is the witness's. The deferral saves a round trip, and 6 to 8% of the packets.

With 20 nodes at 6,840 requests a second, one run each: 13.0 packets for a request fell to 9.2, and the nodes' CPU from
468 to 257 µs.

At 1,000 requests a second, the median GET through S3 exceeded the library's by 0.3 to 0.7 ms in the best series, and by
1.7 to 3.1 ms with 0.4.0. Other series were several times slower. The target of 0.2 ms is not met on this machine.

## What remains

With two saturated threads, half of the gateway's CPU is in the kernel, and 39% is in `sendmsg`, which on loopback
includes the receiver's TCP. The rest is flat: the largest entry is `operator new[]` with 4%, nearly all at
its load from the free list. Each request needs one `recv` and one `sendmsg` for HTTP, so little is left without
batching system calls. No such change was tried.

A write with an `Origin` header made two checks in series. Its key now counts on the check for its CORS rules.

## The number of threads

On an idle machine with 32 cores and 12 nodes, the gateway's 8 threads were 97% busy with both releases, and 12 cores were idle. Three runs of 3 s,
with 8 load threads, in thousands of requests a second:

| Threads | 256 callers | 512 callers | The gateway's cores | PUT p99.9 with 256, ms |
| --- | --- | --- | --- | --- |
| 8, with 0.4.0 | 97 to 103 | 118 to 129 | 7.6 | 15 to 22 |
| 8 | 106 to 112 | 124 to 127 | 7.7 | 13 to 18 |
| 11 | 122 to 128 | 153 to 158 | 10.1 | 18 to 24 |
| 13 | 131 to 135 | 161 to 173 | 11.4 | 24 to 36 |
| 16 | 121 to 129 | 158 to 160 | 12.1 | 25 to 28 |

The default is now at most 12. More threads make smaller batches: 16 send 6.3 TCP segments for a request, and 8 send 4.4. With 256 callers, 0.4.0 got
*slower* with 16 threads (88 to 93), at 10 segments for a request.

With 12, runs of 6 s gave 124 to 143 against 98 to 108. Saturated PUT p99.9 stayed worse, 21 to 24 ms against 14 to 17, with a third more puts on the one
disk. At 70,000 requests a second it was 16 and 20 against 22 to 23, but 102 in a third run, which was not traced.

The earlier runs had 4 load threads, which were 85 to 92% busy. They could not have shown 1.25 times 0.4.0's rate. The gateway's own code has no
hot spot: in user time, signatures take 12%, allocation 12%, parsing 7%, and the exceptions of 404 answers 4%. None of that was changed.

## Tests

`DeferredCheckTest` has four weakened rules, and random freezes and partitions, of which 3,000 rounds passed once.
`tests/s3/test_deferred_checks.py` failed in three of four runs of its cases with the wait removed. Its first form paused the
gateway and passed without the wait: the monitors' push of the new map was read before the requests.
