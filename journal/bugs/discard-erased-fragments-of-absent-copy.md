# `discard-copies` erased the fragments of a copy whose disk was absent

Found by a model tester of release 0.5.0, on real processes. The manual had a warning for it.

**How it showed.** After `accept-loss`, `discard-copies --all` ran while the disk with the lost writes was still absent. It had no copy to discard, and exited with 0. The disk returned, and `read-copy` saved 0 of 10 objects.

**Cause.** The command released the kept fragments of every group without a reported copy.

**Fix.** It does so only while no node is absent: down without being declared lost, or not yet reporting. Otherwise it names those nodes, and fails if it had nothing else to discard.
Any absent node counts, because the map does not record who left a group at a loss, and a stray may be newer than any member after a rebuild.

**Cost and limit.** An unrelated node that is down delays the erasure until it is started, declared lost or removed.

**A replaced disk.** A node that ran on a new disk was not absent, so the command erased what its old disk needed. The monitors now store the epoch of each node's last replacement, unless `node lost` had given up that disk.
If that is later than the version that a group continued from, the disk counts as absent until the operator adds `--replaced-disks-are-lost`. Only the operator can know that, and `node lost` is about a node's current disk.
A rebuild counts every node whose incarnation differs from the backup's. The cost is one more option after most losses. A restored image keeps its incarnation, so the monitors cannot know of a newer image.

**A removed node.** A model tester removed the absent node without declaring it lost, and the discard then erased its fragments. `node remove` now refuses a node that has not started since an undiscarded loss,
unless it is drained or declared lost (`NodeThatMayHaveTheirCopyIsRemovedOnlyOnceItIsDeclaredLost`). A node whose replaced disk may have such a copy must be declared lost too (`NodeWhoseReplacedDiskMayReturnIsNotRemoved`).

**An earlier loss.** A model that read the code found a third way. The discard of a copy released every mark up to its version, also those of an earlier loss whose copy was still absent.
While a disk is absent, such a group's holders now get no discard. The raised loss still releases the discarded copy's own fragments, at the next list.

**Tests.** `test_read_copy_saves_coded_bodies_after_a_discard_without_its_node`, and in `KeptFragments`, `StayAfterADiscardWhileTheirCopyIsAbsent`,
`StayWhileAReplacedDiskMayReturn` and `OfAnAbsentCopyOutlastTheDiscardOfALaterLoss`.
