# Recovery repaired groups in the wrong order

Bug: replication-8, replication-9. Found by a tester (a model) on release 0.3.0.

## How it showed

Groups with two copies went before those with one, and groups without any source took every slot.

## Cause

Groups were sorted by their members that are up, whether or not those hold the bodies.

## Fix

The primary's notice has the number of complete replicas. A group without a source is skipped. One without a complete replica goes last after a
pass that got nothing.

## Tests

`RecoveryOrder.GroupsWithOneCompleteCopyGoFirst` and `…GroupsWithoutASourceDelayNoOther` failed before. Both of the tester's cases pass.

## Cost

One optional field, which older nodes ignore.
