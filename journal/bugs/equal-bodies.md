# Concurrent puts of equal bodies stopped their group

Bug: client-4. Found by a tester (a model) on release 0.3.0.

## How it showed

Three puts of the same 64 KiB to 1 MiB left both backups "catching up" until a node restarted.

## Cause

The stager merged transfers by their bytes, so several entries named one body id. The inbox erased a body at its first use, and dropped
every append that named it twice.

## Fix

Only attempts of one request id share a transfer. The inbox also erases bodies only after it has resolved the whole message, which a
primary of 0.3.0 needs during an upgrade. By reading, that change alone leaves a retransmission when the entries are in separate appends.

## Tests

`StagedBodies.ConcurrentPutsOfEqualBodiesCommitWithoutARetransmission` failed with 6 of 8 puts unknown. The tester's case passes. Seeds now
send equal bodies, and deliver 3% of the acknowledged writes again. A refused write is never duplicated: TCP does not do that, and a
definite failure relies on it.

## Cost

Equal bodies of different writes each travel to the backups.
