# A primary with a hung disk counted as a complete copy

Bug: leads-3. Found by a tester (a model) on release 0.3.0.

## How it showed

`ok-to-stop` approved the stop of a backup, and the group could then commit nothing.

## Cause

Only followers were tested for lag.

## Fix

The primary's own flags are cleared once its durable position has been behind, without progress, for 2 s.

## Tests

`UndemotedPrimary.DoesNotCountAsACopyWhileItsDiskHangs` failed before. The tester's case passes.

## Cost

None.
