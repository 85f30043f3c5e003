# A snapshot that commits waited for stayed throttled

Bug: core-5, record-7. Found by two testers (models) on release 0.3.0.

## How it showed

A node returned while the other backup's disk hung, and puts failed for 6 to 15 s.

## Cause

A follower that acknowledges nothing counted towards the quorum that made the snapshot unnecessary.

## Fix

An offer to a voter is also urgent while a commit is later than `retransmit_timeout_ms`.

## Tests

`NeededSnapshot.IsNotThrottled/1` failed before. Both testers' cases pass.

## Cost

Beside a slow disk, more snapshots can run at once.
