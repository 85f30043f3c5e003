# A primary dated versions in the past, by its former peers' clocks

**Found by** two model testers of release 0.5.0.

**Trigger.** Most of a node's peers stop being its peers while it is paused or frozen, or before all wall clocks step forward. Its versions were then dated 26 to 300 s early.
`picket restore` missed deletes and replaced later uploads.

**Cause.** A primary caps a time by the median of its peers' clocks. It dated each sample by when it processed the message, and kept it for good.

**Fix.** A sample is dated by the stamp that it echoes, so it is an upper bound however late it is. It counts for 3 s. A step of the node's wall clock against its monotonic
clock, which a freeze also causes, discards all samples. A write then waits for one echo before it gets its time.

The first fix waited only at a write's admission. A model tester stepped the clock while a delete waited, and its marker dated the whole group a day ahead.
`WallClock.StepWhileAWriteWaitsPutsNoTimeIntoTheFuture` failed on that version.

Expiry alone fails after a freeze, in which no time passes for the node. Samples relative to the node's own wall clock would survive both, but would no longer detect that this clock has jumped ahead.

**Tests.** The four `FormerPeers` scenarios failed before the fix. The weakened rules are `date_wall_sample_by_arrival` and `keep_wall_samples_after_step`.
