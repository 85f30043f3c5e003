# A timed-out put followed a later delete

Bug: history-1, K11, K12, K13, record-3. Found by testers (models) on release 0.3.0, and by earlier reviews.

## How it showed

A put timed out in the network while its primary was frozen with its clock. A delete succeeded, the put arrived, and the object returned.

## Cause

Only a deadline on the primary's clock ordered the put. That clock followed the peers' clocks, which can have lost the same time.

## Fix

Every reply carries a strictly increasing stamp, and each attempt returns the newest. A write that began after the timeout arrives after
that stamp. So the primary compares the stamp with the arrival of the key's last logged write, failed conditions included, and with the
interval's activation. On a conflict it answers `UNCONFIRMED` and holds the attempt with its body. The client confirms with a new stamp if
it still waits. docs/architecture.md has the rule (S6).

| Choice | Why |
| --- | --- |
| The question is a refusal, and the confirmation a new attempt | Each request keeps one reply, so the limiter and forwarders are unchanged. |
| A fixed array of 16,384 slots for each node | A map with a floor makes every old stamp a conflict. A collision costs one round trip. A held write is tracked exactly, so a hot key in its slot cannot starve it. |
| Arrivals are compared, not the times of logging | Writes that are asked together can all be confirmed by one round. |
| Priority of 10 ms plus twice the last confirmation's time | A dead client delays a key by 10 ms, and a distant one wins its second round. |
| A client's own earlier writes are no conflict | Without that, pipelined puts of one key took 21 ms in `LargeWriteTest.ThumbnailsKeepTheirLatency…`, whose limit is 15. |

The deadline floor and the timing of writes by lease are deleted. A write without a stamp always waits for an echo instead.

Libraries of 0.2.0 and 0.3.0 cannot be fixed from the servers. Their attempts carry only a sum of a sample and their own clock, and a
refusal makes them resend exactly what a delayed attempt would contain. They keep the protection of the peers' clocks.

## Tests

`WriteOrder.TimedOutPutDoesNotFollowADelete` and `…AFailedCondition` freeze all three members and the deleter, and failed before. The weakened
rules are `ignore_write_stamp` and `held_write_without_priority`. Seeds with quorum reads at version 4 freeze any hosts at once. The testers' six
cases pass. `LatePut` and `StalePeerOffset` also run at version 3, so that they still test deadlines.

## Cost

Protocol: feature version 4. One more round trip to the client for a write that another client's write of the key overlaps, and for a client's
first write to a new primary. A distant client that writes a busy key delays that key's other writes by its round trip. 512 KiB for each node.
stale-lease-reads.md has the measurement.
