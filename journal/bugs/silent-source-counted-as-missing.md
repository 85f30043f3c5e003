# `check-chunks` listed intact objects for deletion

Found by a model tester of release 0.5.0, on real processes.

**How it showed.** Four holders of 6+3 were replaced while they were down, and returned with disks that hung. The command listed 12 of 12 objects, which were all readable later. One of two runs without the hung disks did so too.

**Cause.** There were three.

1. A timeout of a former holder, or of a replica with a full copy, counted as the answer "not found".
2. The list of a repair stayed valid while the current holders' answers did. So it was served as exact once a former holder was up again, before anything had asked that node. That explains the run without hung disks.
3. A node that is down may have a stray replica or range, which the map does not name.

**Fix.** A body is listed only if every source has answered without it, and only while the same processes are its sources. A holder that still searches its `body_dir` (S33) does not answer "not found". Nor does one whose orphans are still to be searched, which a model tester of the fix found to take 6 s.
The command lists no coded body while any node is down without being declared lost. In each of those cases it exits with 5, and says why it cannot tell.

**Cost.** After a source's restart, the command has no answer until the next repair, which starts within about 30 s.

**Tests.** The scenarios `UndecodableLists`, and `test_check_chunks_lists_no_body_while_a_node_with_full_copies_is_down`.
