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

**First fix.** `ok-to-stop` refuses a node with kept fragments of a group unless K+1 others that keep running have them too. M+1 disk failures still destroyed them, however far apart.

**Repair.** The size and checksums of such a body are only in its row, which is on the absent disk. So from feature version 6, each round of a group with a loss also asks the holders and
former holders for their kept fragments. It computes what a holder lacks from K others, and stores that with the highest of their marks. Without the mark, the next agreed list would erase it.

- No wrong body can result. A fragment's id includes the checksum of its bytes, and `read-copy` asks for the checksums in the row. The result must also reproduce every checksum that a source has listed.
- A holder that lacks a repairable kept fragment is incomplete. That one rule makes the scheduler, the status and `ok-to-stop` wait for the repair.
- A set keeps its holders while it has kept fragments, and the code cannot change, because only the holders of the map's code are repaired.

| Option | Result |
| --- | --- |
| One mark for a whole range | Rejected. With two losses, a discard for the later one would release the earlier one's repaired fragments. |
| Copy a former holder's fragment instead of decoding | Not built. It saves reads only until the discard. |
| No guard against a concurrent discard | Failed. Holders learn of a discard at different times, and the repair refilled the first from the others. A holder now refuses kept fragments for 10 s after a discard. |

**Cost.** One more request to each holder in each round of a group that has ever had a loss. A former holder keeps its kept fragments, so they are stored twice until the discard.

**Limit.** The rows of those bodies are on one absent disk, so the objects are still one failure from their loss. Kept fragments of another code than the map's have no holders, and are not repaired.
That takes a rebuild from a backup of an earlier code while no row has the later one, or a change of the code by release 0.5.0. `KeptFragments.KnownIssueOfAnotherCodeThanTheMapsAreRepaired` shows it.

**Tests.** `LostCommitTest`, `LifecycleLossTest`, and `KeptFragments.SurviveEveryDiskReplacementThatOkToStopApproves`. The other `KeptFragments` scenarios cover the repair.
In every seed, `FragmentChecker` compares each repaired fragment with the original.
