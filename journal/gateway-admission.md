# The gateway's admission

All figures are from `tools/measure_gateway_overload.py`: one gateway thread, single runs of 5 to 8 s, on a machine with a
load average of 14 to 77 on 32 cores. The capacity itself varied by 25% between runs, and the rows come from different
stages of the work.

## Problem

A saturated thread read and started every request, so the queue was in socket buffers and nothing refused. At twice the
capacity in 1.2 MB reads, admitted requests had a p99 of 3.4 s, and 2.4 s a second after the overload. The load
generator hid this behind its own 64 connections and its five attempts; it now reports `connection_wait_count`.

## Result

| Load | Goodput | Admitted p99 after the first second |
| --- | --- | --- |
| 1.2 MB reads, twice the capacity | 106%, 127% | 156, 225 ms |
| The same, four times | 93% | 90 ms |
| The same, twice, with TLS | 96% | 164 ms |
| 1.2 MB puts, twice | 104% | 86 ms |
| 88% reads with TLS, twice, all threads on one core | 67% | 172 ms |
| 4 KiB reads, 1.3 times | 92% | 2.6 s, in the generator's pool |
| 4 KiB reads, twice | 82% | 5.6 s, in the generator's pool |

If a refusal costs the fraction r of a success, a load of k times the capacity leaves a goodput of (1 - kr) / (1 - r).
90% at k = 2 needs r below 0.09. A refusal still needs a read and a write of the socket, which are much of a 4 KiB read's cost.
On one core, the likely cost is that a refused put closes its connection, which needs a new handshake.

## What failed

| Attempt | Effect |
| --- | --- |
| Refusals limited to 5% of the wall time | One preemption stopped them for 400 ms, and the generator's pool filled. The limit is now a third of the CPU time. |
| No limit on requests in progress after an idle period | A short stall of the nodes let 8,000 photos in at once. Doubling the limit let in 1,300. It now grows by what the idle time could serve. |
| TLS handshakes outside the limit | Each late request opened a connection, and the handshakes took the whole thread: 2% goodput. |
| Only the loop's idle time as the signal | The thread that computes MD5 saturates first for puts: a p99 of 5.1 s. |
| Refusing after 125 ms of growth | A closed loop of 512 uploaders takes longer than that to start, and got 2,525 refusals. The first refusal now waits another 500 ms, while the newest requests go first. |
