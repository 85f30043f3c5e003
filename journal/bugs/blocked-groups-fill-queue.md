# Blocked groups made their primary refuse its healthy groups' puts

Bug: replication-1. Found by a tester (a model) on release 0.3.0.

## How it showed

Three groups that could not commit held 128 MiB, and every put of the node got `kOverloaded`.

## Cause

The node's limit on uncommitted bytes had no share for a group.

## Fix

A group may always hold 1/64 of `write_queue_bytes`. Refusing the writes of a stalled group would not help: the bytes can arrive before the stall shows.

## Tests

`Admission.GroupsThatCannotCommitLeaveRoomForTheOtherGroupsOfTheirPrimary` failed before. The tester's case passes.

## Cost

If all groups of a primary are blocked, each can hold 2 MiB and one body beyond the limit.
