# A body device that failed every read counted as a complete copy

Found by a model tester of release 0.5.0, on a loop device whose reads returned EIO while its writes succeeded.

**How it showed.** Each scrub exited with 0 and "12 mismatches, 12 repaired". The health was `ok`, and `ok-to-stop` approved another member, which left one readable copy.

**Cause.** A rewrite to the same device counted as a repair, and the idle probe discarded its result.

**Fix.** After a failed read, the node probes the device in each tick, and writes no copy to it until a read succeeds. After each failed probe it rewrites `body-state`, which replaces a bad sector there. It exits after ten failed probes in a row.

**Cost.** The repair of a bad sector starts up to half a second later. Reading each repair back would also catch a device that loses only some writes, for twice the seeks of a refill. The next scrub finds those.

**Tests.** `UnreadableBodyDevice` in `store_test`, and `DamageStatus.ScrubFailsBesideABodyDeviceThatFailsEveryRead`.
