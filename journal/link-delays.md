# Distance, queues and late bodies

This continues [health-model.md](health-model.md).

## Problems

1. A node behind a policer kept its roles. With 100 photos a second and 50 or 10 Mbit/s, it was demoted after 3.5 s, and uploads took 3.2 to 3.9 s.
   A trace of the leader showed a backlog below 20 ms until then. The node measured only the bodies that it sent or received, and none
   reached it, so it had none to send. Its peers knew that their bodies waited, but each saw only one late peer.
2. One base round trip served all peers, and rose by 125 µs a second. A delay of 20 ms looked like a queue for minutes.
3. A saturated host's load does not rise, so a surge demoted the weakest one.
4. Heartbeats cost 530 packets a second for each node.

## Design

| Before | After |
| --- | --- |
| A node judged its own link, from sent bodies, received bodies and a separate inbound test. | A sender reports the wait on each link. The leader blames the end that has more late links. |
| A 10 ms timer measured stalls, and the leader subtracted those of the node and of a third of its peers. | A wait grows only while the receiver answers probes, by 30 ms at most for each answer. |
| Sent bytes were a second measure of load. | One measure has both directions. |
| One base round trip | One for each link. If a window's delays are constant within 1.5 ms, they become the bases. |
| The round trip that two thirds of the peers report | The node's own shortest round trip, also compared within its zone |
| A heartbeat every 200 ms, and at least every 400 ms on the control lane | One after 400 ms without a message. A peer that is overdue is asked for an echo. |

The aim of less code was missed: the detectors grew by about 200 lines. The stall and failure detectors remain separate.

## Results

Real processes on a busy machine: six nodes with TLS, and 100 photos of 1.2 MB and 500 thumbnails a second. That is half of the production rate of photos.

| Fault | Demoted after, before (s) | Slowest photo (ms) | Now (s) | Slowest photo (ms) |
| --- | --- | --- | --- | --- |
| Policed to 50 Mbit/s | 3.5, 3.6 | 3,361, 3,204 | 0.35, 0.36 | 233, 230 |
| Policed to 10 Mbit/s | 3.6 | 3,867 | 0.32, 0.51, 0.28 | 295, 402, 248 |
| Policed to 100 Mbit/s | 0.9 | 544 | 0.40 | 169 |
| 10% loss | | | 0.88 | 408 |
| A queue at 300 Mbit/s | | | 0.40 | 289 |
| 100 ms of delay | | | 0.66 | 326 |
| Syncs of 300 ms | | | 0.51 | 47 |

The runs did not alternate, and the load average was 15 to 42 before and 23 to 83 after. Most of the later runs preceded the change of heartbeats.

| Measure | Before | Now |
| --- | --- | --- |
| Packets a second of an idle node of 15, reports included (feature version 4 and 5 of one build, one run each) | 228 | 130 |
| Its CPU, % of a core | 1.15 | 0.76 |
| Capacity model, photos with 10% loss, 12 seeds: slowest upload above 500 ms | 2 (640 and 1,160 ms) | 0 (469 ms) |
| 120 capacity seeds that demote a healthy node | 3 | 0 |

The last two rows also include the change to witness reads. Four of those 120 seeds miss a limit of latency, all with hot keys. Three were
repeated without the rule for surges, and missed it too.

## Options for heartbeats

| Option | Verdict |
| --- | --- |
| Answer each heartbeat at once, so that TCP's acknowledgement travels with it | Not built. It saves one packet in four at most. |
| Fast heartbeats to a few peers, and one in 2 s to the others | Not built. It would save four fifths, but find a broken link seconds later, and leave too few samples of delay. |
| Twice the gap, with the same timeout | Not built. A stall of 400 ms could then mark a node down, against 600 ms. |
| Twice the gap, and a timeout that counts from when a message was due | Chosen. It still takes a stall of 600 ms. An unanswered probe keeps the old timeout, and an idle link's failure is found up to 200 ms later. |

An idle primary's newest echo can now be 800 ms old, so `kMaxEchoAge` doubled. Otherwise many of its writes would wait for another round trip.

## Wrong guesses

- *The policed node was excused as busy.* It was for a second, but it reported no wait at all.
- *Heartbeats give enough samples of a queue.* Without the echoes of reads, a sudden overload of ten nodes caused 2 or 3 handovers in each of five seeds.
  A doubling of the request rate within 40 ms now counts as a new queue, and four seeds had none. It first counted peers' messages too,
  so that a burst of peering delayed the next handover.
- *One report shows whether a node has 1.5 times the median load.* With photos a report varies by about a quarter. One of 12 seeds had an upload of 643 ms.
  A single report now needs twice the median, and 1.5 times applies to the average.

## Limits

- A queue whose length is constant within 1.5 ms is taken for distance.
- A load that rises gradually is no surge, so it can demote a weaker host.
- During an upgrade, a node of 0.4.0 reports no waits of its peers.
