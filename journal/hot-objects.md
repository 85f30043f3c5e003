# Hot objects without a clock

## Problem

One object takes a fifth of all reads: 36,000 a second on 600 nodes, from 150 or 10,000 clients, and its rate may double each second. A one-core host has room for
about 600 more requests a second ([relays.md](relays.md)). The old relays needed leases, and went with them. A prototype's tree of validating relays was no better than
none on real hosts: it kept one validation in flight at a fixed parent, so each stall stopped a subtree, and clients learned of the relays from the overloaded primary.

**The limit.** Without a clock, each read needs a chain of messages from after its start to two members. A node that takes 600 requests a second and pauses 10 ms between
validations reduces the rate sixfold. So 36,000 a second need three tiers, about 20 ms of pauses and four round trips. The target allows 20 ms plus twice the others' p99.

## Designs

Commit eec1f1af has the experiment, in which environment variables select the design.

| Design | Variables |
| --- | --- |
| **Pacing.** No relays. A client keeps one read in flight, and pauses up to 20 ms while the nodes are busy, as before. | `RATE=0` |
| **Long pacing.** The same with pauses of up to 200 ms. | `RATE=0 MAXPAUSE=200 PAUSEFACTOR=20 PAUSEBATCH=0` |
| **One tier** of at most six relays | `MAXR=6` |
| **Tiers, one in flight.** A further validation is only a hedge. | `PIPE=0` |
| **Tiers, pipelined** (chosen). Validations leave at an interval, each to another relay, and a later answer serves earlier reads. | |

The capacity model, one run each. A cell has the hot object's GET p99, and that of the other objects of its primary, in ms. With stalls, half of the hosts lose about a tenth of their
time in stalls of 20 to 90 ms. Pacing then gets 329 ms at 3,200 reads a second, where the prototype's real hosts got 152 and 418.

| Nodes, clients, reads a second | Steady, others | Pacing | Long pacing | One tier | One in flight | Chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 40, 150, 3,200 | 4.4 | 198, 80 | 257, 51 | | | 18, 3.4 |
| The same, with stalls | 12.5 | 329, 141 | 264, 45 | | 168, 23 | 79, 39 |
| 40, 150, 26,000, with stalls | 12.5 | 320, 105 | | 267, 36 | 234, 26 | 78, 32 |
| 100, 2,000, 7,500 | 3.0 | Timeouts | | 451, 4.1 | | 26, 3.5 |
| 600, 150, 36,000 | 3.1 | | | | | 34, 2.9 |
| 600, 10,000, 36,000 | 2.4 | | | | | 39, 4.5 |

Pacing cannot work even for 150 clients: to leave a member 600 requests a second, each must pause for about 170 ms.
While the rate doubled each second, the chosen design's p99 was 24, 86, 62, 31, 34 and 38 ms in these rows. It had no error.

Not built:

- **Cells of three holders,** of which a write invalidates two and a read asks two. Reads would need no pause. But each write must reach every cell, peering must know them, and two failed holders block writes.
- **Aligned pauses,** so that a validation reaches each tier just before that tier's own leaves. By arithmetic, it saves 7 to 10 ms with three tiers. It needs synchronized clocks, or a fixed parent, which stalls.

## Decisions

- **A relay is the client library inside a node.** It has the same witnesses, hedges, cache and routing, so the only new rule is the one that shared reads already had. `src/group` did not change.
- **The primary decides, and every node passes its hint on.** A client that sends 18 reads a second cannot see that a key has 2% of all. With hints only from the primary and
  the relays that were its peers, the ramp's p99 with 2,000 clients was 314 ms against 37. Once every relay also passed hints on, heartbeats made no difference on 100 nodes (28 against 31).
  They stay for large clusters, where three relays are a hundredth of the nodes. That case was not measured without them.
- **The threshold follows the hardware.** With a fixed 600, 32 clients that read one key in a closed loop fell from 42,000 to 8,000 reads a second on one machine. With the round trip
  as the measure of a host's speed, they fall from 31,000 to 12,000 and 15,000. That cost remains. Zipf reads from 32 clients showed no difference beyond the busy machine's noise.

## 40 real hosts

The question, written before the run: do these relays beat pacing on hosts that stall, where the prototype failed, and what do they cost the other objects?
One machine cannot tell, because a request costs its nodes a tenth as much.

`hot_objects.toml` without its rack fault, with 150 clients on 15 hosts. A build of b0a04b46 with test hooks ran alternately with and without relays (`hot_object_reads_per_s=0`), three times each.
The last column has two later runs of 756d9255, the second with a threshold of 1,000. Times are in ms. The median node host lost 1 to 9% to steal time, and the worst 21 to 53%. The worst load host lost over half.

| | Pacing | Relays | Later |
| --- | --- | --- | --- |
| **3,200 reads a second:** the floor's GET p99 | 32, 32, 229 | 33, 40, 28 | 38, 20 |
| The hot object's median | 9.2, 8.5, 7.4 | 11, 12, 11 | 13, 8.2 |
| Its p99 | 72, 68, 344 | 39, 47, 35 | 55, 42 |
| GET p99 of other primaries | 30, 32, 238 | 32, 38, 26 | 39, 20 |
| GET p99 of the same primary | 54, 49, 201 | 31, 37, 29 | 39, 20 |
| PUT p99 of the same primary | 90, 76, 639 | 36, 46, 31 | 102, 24 |
| **26,000:** the floor's GET p99 | 68, 35, 349 | 93, 107, 42 | 45, 40 |
| The hot object's median | 48, 45, 48 | 25, 25, 27 | 27, 21 |
| Its p99 | 168, 121, 672 | 102, 143, 68 | 72, 65 |
| GET p99 of other primaries | 74, 39, 295 | 84, 121, 45 | 45, 44 |
| GET p99 of the same primary | 104, 58, 639 | 72, 125, 40 | 47, 43 |
| CPU of the median node host, % | 48 to 49 | 56 to 61 | 58, 61 |
| Nodes marked slow | 0, 0, 0 | 1, 0, 1 | 2, 1 |
| **Steady:** GET p99 | 44, 43, 18 | 28, 25, 22 | 57, 34 |

No request failed, and the sampled histories are linearizable. With relays, the hot object's p99 met its limit in all ten stages, and with pacing in three of six.

One run with a single tier (an earlier build) did as well as tiers: 40 and 76 ms, at floors of 24 and 39. The model had predicted 267. It probably batches too little,
which favors 150 clients with many reads each. The case for tiers therefore rests on the model's runs with thousands of clients, which no real run has checked.

## What went wrong first

| Symptom | Cause | Change |
| --- | --- | --- |
| With 2,000 clients on 15 nodes, 2,000 reads a second overloaded the whole cluster for good. | Each late read of a client with few reads became up to six requests, which kept the relays late. | Hedges have a budget of 1.5, and 5% after that. It raised the p99 with stalls from 45 to 79 ms. A budget of 3 and 15% brought the overload back in two of three seeds, and gained nothing clear. |
| After a 1.5 s pause of all members, reads failed for 8 s. | Clients kept sending, then all turned to the members. Relays repeated their read at each waiter's deadline. | A client waits once its oldest validation is late. The readers of several tiers do not leave relays that answer. |
| A step from 0 to 7,000 reads a second had a p99 of 269 ms over 6 s. | Detection took 150 ms, and reads that waited behind a direct one went direct again. | 79 to 122 ms, by seed. The rest is the first read of each client, which no hint can precede. |
| Two equally hot keys of one primary got no relays. | Each had to exceed all other reads. | Only the reads of keys with few clients count as background. |
| A tester (a model) read tags that had been replaced. | A holder's late announcement replaced the read's record with the one in the relay's cache. | Only a holder's body counts. `Relays.LateBodyBringsNoOldTags` |
| The tester killed the top tier while the monitors were down, and reads failed. | The change in the second row had removed the relays' way to the members. | A relay asks them after 300 ms. |
| Behind narrow links, ranges of a large object failed. | A relay fetched the whole body within each validation's 2 s. | It validates without the body, and loads that in the background. |

## Misses

- **Three stages of pauses exceed the limit in the model:** 34 and 39 ms on 600 nodes, against 28. The limit is that tight because the model's other reads have a p99 of 4 ms. With 10,000 clients, the
  same primary's PUT p99 was 23 ms against 6 in steady state, from about 80 samples. With stalls, the hot object's 79 ms exceed its limit of 44.
- **The other objects exceeded 1.5 times steady** in one of five real runs at 3,200 reads a second, and in three of five at 26,000. Their GET p99 stayed within a fifth of the floor's, which rose as much, so the hosts are the likely cause. But
  relays add 10 points of CPU at 26,000, which is 68% of all reads, and a busier host stalls more. That may also be why more nodes were marked slow.
- **The most popular ordinary keys of a large cluster are relayed too.** On slow hosts their median is about 10 ms, and by arithmetic they are 4% of the reads on 600 nodes. That works against a GET p99 of 10 ms.
- **A 5 s outage with 133 clients for each node** left the model's cluster still overloaded 6 s later. Most messages were then hedges and probes for other objects. With 20 clients for each node it recovered in 3 to 4 s.
