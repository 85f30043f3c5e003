# A frozen primary served stale reads

Bug: K10, K11. Found by earlier reviews, and shown on real processes by a tester (a model).

## How it showed

A reader and then its primary were frozen with their clocks. The deposed primary answered under its lease.

## Cause

A lease needs a clock that runs. Equal stops of the two hosts cancel, and no rule can see that.

## Fix

`read_mode = "quorum"` is the default. With `lease`, the offset to a sender is now the largest of its recent messages, which ends K10.

Quorum reads made an overload feed itself: each group asked for its own echoes. In `Overload` with 150 clients, goodput was 6,735 a second,
and 10,939 once a peer that is 5 ms late with an echo is not asked again.

## Tests

`FrozenHostsByDefault.*` and `FrozenHosts.ClientThatWasFrozenBrieflyReadsNoStaleValue` failed before. Both of the tester's cases pass.
Tests of leases and relays select `lease`. `Overload` calibrates its load with leases, as before, and then runs the default.

## Cost

A read takes a round trip to a backup, and hot objects get no relays. In the simulator's model of hosts that are limited by packets and batch
nothing, a closed loop of reads fell from over 9,000 to 2,853 a second. It was not measured on many hosts.

Commit 771129a against efac66d, on 12 local nodes, three alternating runs each: a median of 264,000 requests a second against 361,000, and
through S3 123,000 against 132,000. That includes every other fix of this release. docs/results.md has the method and the latencies.

A tester found that the extra round trips make the client's flow control fail on slow links. With 40 ms of delay and 4,096 gets in progress,
about half timed out, and none with leases. With 20 ms, so did puts of a 0.3.0 library to a busy key. See [its fix](link-delay-taken-for-overload.md).

Quorum reads also got [healthy reads of photos hedged](healthy-large-reads-hedged.md).
