# Telling a link's delay from a queue

## Problem

A client's window for a node is (40 ms / delay)². Release 0.4.0 added a floor: a share of 32 to 256 requests, in proportion to the client's part of the node's replies.
A fast client has most of the replies, so a gateway behind a delayed link had no floor. The floor also did not grow during an overload, or for a share below one request.

All figures are single runs of the capacity model. *Delay* is 1,500 reads a second on each of three idle nodes, for 9 s after links gain delay.
*Overload* is six nodes at about three times their capacity.

No single measurement separates the two. 150 clients behind 60 ms have the same delay, window and throughput as 150 clients in an overload.
The time that a request spends in the node omits the queues in socket buffers, and a recent minimum of the round trip rises with a standing queue. Neither was built.
Only a change of the load shows the difference, and one client of 150 is too small to see its own.

## Options

| Design | Delay | Overload |
| --- | --- | --- |
| 1. The node counts only its replies to throttled clients. Windows double while that count's rate rises. | The delayed gateway had no error. Up to 15,835 calls failed in the other cases: the first doubling came while the latency still rose, and was undone. | Later refusals with 150 clients. |
| 2. Windows alternate between 0.6 and 1.5. If the rate varies at a constant latency, that latency is subtracted. | Up to 3,948 errors, nearly all in the first seconds. | One wrong conclusion opens a window to 256: p99 525 ms instead of 247. |
| 3. The same between 0.33 and 1.33, with a stricter test. | Up to 5,860 errors. | p99 927 ms with two clients. |
| 4. As 1, compared with the last round before the probe. | Up to 11,229 errors. Satisfied clients dominate the count, so the last starved ones cannot raise it. | As 0.4.0. |
| **5. As 4, and an unchanged latency also counts.** | Below | Below |

Rows 1 to 3 ran with reads that wait for an echo. Rows 2 and 3 also had a bug that made a client's share too small, so they may be better than shown.
A doubling was chosen because a wrong one is cheap: a queue's delay grows with the cube root of the windows.

| Failed calls | Before | Design 5 |
| --- | --- | --- |
| 150 ms at one of 2 clients | 20,811 | 0 |
| 60 ms at the nodes, 150 clients | 18,311 | 0 |
| The same with a tenfold surge, 1 client | 30,781 | 0, and 260 in another run |
| The same, 12 clients | 28,576 | 208 |

| Overload: goodput, and p99 in ms | Before | Design 5 |
| --- | --- | --- |
| 2 clients | 11,361, 146 | 12,021, 151 |
| 12 clients | 8,504, 165 | 9,709, 177 |
| 12 clients, hosts of half the speed | 3,752, 180 | 5,174, 309 |
| 150 clients | 6,720, 269 | 6,784, 285 |

Later runs with other seeds had up to 153 errors with 50 clients and no surge, and 547 with one client and a surge, all in the first seconds.

**The cost** is the third row. Larger windows batch more messages into a packet, so the rate does rise, and the queue with it. With tolerances of 4% and 20%
in place of 2% and 10%, that p99 was 475 ms. The first refusal of an overload can also wait 300 ms for a probe. Of capacity seeds 1 to 160, four missed a limit before and after.

## Large bodies

In an overload of photos on real processes, admitted requests had a p95 of 8.4 s, and 5.5 s a second later. Traces showed four causes, which were not measured apart:

- A window that had just shrunk admitted nothing for 500 ms, and that counted as a silent node. The whole queue was then exempt from refusals.
- Waiters were refused only at a step of growth. They now follow the same rule as a node's (`LoadShedder`).
- Steps of growth had to be within 2 s, which a few photos a second do not reach.
- The first chunks of large objects wait before they are requests, so their growth was not counted.

The p95 is now 819 ms, and 193 ms a second later. The bodies in flight from one node have their own limit ([node-backlog.md](node-backlog.md)).

## The client's thread

A refusal runs its callback on the client's thread, so callers that outran that thread queued 2 GiB. Refusing on the caller's thread would break the
promise that one thread runs every callback. The caller waits instead. The wait ends after 250 ms, because a callback may need a lock that the caller holds.
At 800,000 offered calls a second, the client answered 59,000 a second in 21 MiB.
