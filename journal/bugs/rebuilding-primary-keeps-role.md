# A primary that rebuilds its own index never handed over

Bug: K23. Found by a seed of the simulator.

## How it showed

The group never recovered. A scenario shows that 0.3.0 has it: the primary's reports are late by 3 s while its last entry is uncommitted.

## Cause

Such a primary ignores its backups' progress, so after 2 s neither seemed caught up. It still reported the group as active, and the monitors
then require a successor that is.

## Fix

It reports the group as not active.

## Tests

`WrongIndexScenario.OutvotedPrimaryHandsOverAlthoughItsLastEntryIsUncommitted` failed before.

## Cost

None.
