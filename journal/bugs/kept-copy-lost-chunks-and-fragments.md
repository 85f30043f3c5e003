# After a loss, the cluster destroyed the chunks and fragments that a kept copy needed

Found by a model tester of release 0.5.0, on real processes. The manual said to save such objects soon.

## Chunks

**How it showed.** The copy that a group continued from had a writer's record, but not its commit. The disk with the commit returned after `client_stream_expiry_ms`, and `read-copy` saved 0 of 4 objects.

**Cause.** The reclaimer took the upload for abandoned. A lifecycle rule for incomplete uploads made the same mistake.

**Fix.** Neither expires an upload whose record precedes a loss of its group, until a `discard-copies` without an absent node has marked that loss in the map.
Ending the wait without that command was rejected: the monitors cannot know whether the old disk of a running node may return.

**Cost.** The uploads that were open at a loss, and are then abandoned, keep their space until the command runs. That includes the losses of earlier releases. A client can still abort them.

## Fragments

**How it showed.** `ok-to-stop` approved the replacement of all six holders' disks, one after the other. `read-copy` then saved 0 of 10 objects.

**Cause.** Kept fragments are in no list, so no round repairs or counts them.

**Fix.** `ok-to-stop` refuses a node with kept fragments of a group unless K+1 others that keep running have them too.

**Limit.** They are still not repaired, so M+1 disk failures destroy them, however far apart. A repair was considered and not built. The size and checksums of a body are only in its row, which is on the absent disk,
so it needs a second kind of list, from the holders' marks. The health warns for as long as a node keeps fragments.

A second look, by reading only, found no way without a change of the protocol, so this is still not attempted. A fix exists, and needs three things:

- A request that lists a holder's kept fragments with their marks. An emptied holder has no row that says what it lacks.
- A store that carries the mark. Otherwise the next list marks the fragment with a base after the loss, and an agreed list erases it (E4, E5).
- A decode without the row's checksums (E1). With exactly K fragments nothing can verify it, so it would rely on each fragment's own checksum.

The rows of those bodies are on one absent disk, so even repaired fragments leave the objects one failure from their loss.

**Tests.** `LostCommitTest`, `LifecycleLossTest`, and `KeptFragments.SurviveEveryDiskReplacementThatOkToStopApproves`. `KeptFragments.KnownIssueAreRepairedAfterEachDiskFailure` is an expected failure for the limit.
