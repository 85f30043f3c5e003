# One fast clock put a group's times into the future

Bug: K14. Found by an earlier review, and shown by a tester (a model).

## How it showed

After a writer on the primary's host was a year ahead, every later object of the group was too.

## Cause

A time was the earlier of the writer's and the primary's, which were one clock.

## Fix

Peers send their wall time, and the primary uses none that is ahead of both backups. A time that is already stored stays, because times must not decrease.

## Tests

`ModifiedTimeTest.WriterAndPrimaryWithOneFastClockPutNoTimeIntoTheFuture` failed before. The tester's case passes.

## Cost

Five bytes in each message between nodes. Older nodes ignore them.

## Still open

A second tester showed it with the writer, the primary and one backup a year ahead. That looks exactly like one backup that is a year behind,
so no rule among the three members is right for both. `ModifiedTimeTest.KnownIssue*` shows it.
