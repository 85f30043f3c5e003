# After a split, a node with a body_dir refused every read

**Found by** two model testers of release 0.5.0.

**Trigger.** A group splits while its node looks up an uncached row whose body is in the `body_dir`. The node then answered every read as overloaded until its restart,
and the health was `ok`.

**Cause.** The store called a read's callback twice: with the body's delay, and with the body. After the split, both calls became errors, and each decremented the count of
pending reads. The count wrapped around. Hedged reads hid one such node from the seeds' final reads.

**Fix.** The delay has its own callback. A read counts while the callback that holds its token exists, and a listing holds reservations, so no code decrements either count.
The health names a node that has admitted no read for 3 s at that limit. Each seed and scenario ends by checking that a node's pending reads, held requests and write queue are zero.

**Tests.** Both `PendingReads` scenarios failed before the fix.
