# Freezes of unequal length gave a stale read with leases

Found by a tester (a model), in the fix of stale-lease-reads.md. No release had it.

## How it showed

With `read_mode = "lease"`, a reader was frozen for 8 s, and then its primary for 2 s. The reader's second request got a replaced body.

## Cause

That fix dropped the restart of the measurement after a late request. The first request raised the offset by the difference of the two stops,
and that offset counted for the earlier lease.

## Fix

A late request restarts the measurement again.

## Tests

`NodeClockTest.LongStopOfTheSenderHidesNoStopOfTheNodeFromItsSecondRequest` failed before. The tester's case passes.

## Cost

None.
