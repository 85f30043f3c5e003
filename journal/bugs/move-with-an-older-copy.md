# A move to `body_dir` with an older copy of the files lost all three replicas

Found by a model tester of release 0.5.0, on real processes. The manual had it as a limit for one node.

**How it showed.** The `extents-*` files were copied while the nodes ran. Each node then moved with that copy, with `status --wait clean` in between. The health stayed `ok`, and 18 of 20 newer objects got 503.

**Cause.** Without a token, only a file's length was evidence, and a file from a data directory has its full length from the start.

**Fix.** The first start reads the live bodies in the order of the files. If one fails, the directory counts as having another token, so every body is missing until it has been read or fetched.

The first version read only the last body of each file, and missed a gap in the middle, as a failed or sparse copy can leave. Now only a directory that has stayed in place gets that shorter check.
The manual's command marks it with an empty `body-state`. No copy was made there, so its files are as sound as before the move.

**Cost.** By estimate, a node with copied files is down about twice as long, because it reads them once more. A directory that stays needs about 14,000 reads and four minutes for 15 TB.
Marking every body as missing was rejected: recovery reads them in the order of their keys, with one seek each, and would leave each rack incomplete for days.

**Tests.** `test_a_move_with_an_older_copy_of_the_files_loses_nothing`. `DirectoryPairs` now requires that the start itself detects an older copy, and `IndexedFiles.GapAnywhereInACopyCountsAsMissingAtTheStart` a gap.
