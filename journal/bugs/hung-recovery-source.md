# Recovery waited for ever for a source whose disk hangs

Bug: replication-6. Found by a tester (a model) on release 0.3.0.

## How it showed

The drain of a hung disk did not end.

## Cause

Hung reads filled the serve window, and the source answered every poll with "queued".

## Fix

If no read has ended for 2 s, it answers a poll with an empty reply, and the requester asks another holder. New requests are still queued, so a
slow last holder keeps serving.

## Tests

`RecoveryRate.SourceWithAHungDiskHoldsNoRequest` failed before. The tester's case passes.

## Cost

A source whose reads take over 2 s gets some requests twice.
