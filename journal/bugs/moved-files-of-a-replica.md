# A moved node accepted the files of another replica

Found by a model, in the tests of the move to `body_dir`. It was a known issue of release 0.5.0.

**How it showed.** A node was killed before any checkpoint had a row for an extent file. Its files and those of a node in another rack moved to two disks, and the disks were swapped.
The node started, and wrote `body-state`. The other node then refused its own disk.

**Cause.** The records of a store with one directory named a file by its id alone. `check_moved_files` therefore compared the first body of each file with the log, and replicas of one group may have the same first bodies.

**Fix.** Every record of a large body names its file's salt, for 10 more bytes. The log of an earlier release has none, so such a node must still stop in an orderly way, which writes the salts to its index.
See [hard disks](../hard-disks.md#the-first-start-after-a-move).

**Test.** `ReplicaFiles.AreRefusedByTheirSaltsAlthoughTheirBodiesMatchTheLog`.
