# A group stayed inactive beside a replica with a failed index check

Bug: no id. Found by a seed of the simulator on later, unreleased code.

## How it showed, and its cause

The replica with the newest log may send no snapshot, and only a snapshot could show that a divergent log holds its base.

## Fix

The source sends an empty append at its base.

## Tests

`CheckedIndex.DivergentLogMatchesTheBaseOfAFailedReplica` failed before.

## Cost

None.
