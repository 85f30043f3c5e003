# `discard-copies` erased the fragments of a copy whose disk was absent

Found by a model tester of release 0.5.0, on real processes. The manual had a warning for it.

**How it showed.** After `accept-loss`, `discard-copies --all` ran while the disk with the lost writes was still absent. It had no copy to discard, and exited with 0. The disk returned, and `read-copy` saved 0 of 10 objects.

**Cause.** The command released the kept fragments of every group without a reported copy.

**Fix.** It does so only while no node is absent: down without being declared lost, or not yet reporting. Otherwise it names those nodes, and fails if it had nothing else to discard.
Any absent node counts, because the map does not record who left a group at a loss, and a stray may be newer than any member after a rebuild.

**Cost and limit.** An unrelated node that is down delays the erasure until it is started, declared lost or removed. A node that runs on a new disk is not absent, so only the operator knows whether its old disk may return.

**Tests.** `test_read_copy_saves_coded_bodies_after_a_discard_without_its_node`, and `KeptFragments.StayAfterADiscardWhileTheirCopyIsAbsent`.
