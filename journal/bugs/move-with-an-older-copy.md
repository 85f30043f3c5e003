# A move to `body_dir` with an older copy of the files lost all three replicas

Found by a model tester of release 0.5.0, on real processes. The manual had it as a limit for one node.

**How it showed.** The `extents-*` files were copied while the nodes ran. Each node then moved with that copy, with `status --wait clean` in between. The health stayed `ok`, and 18 of 20 newer objects got 503.

**Cause.** Without a token, only a file's length was evidence, and a file from a data directory has its full length from the start.

**Fix.** The first start reads the last live body of each file. If one fails, the directory counts as having another token, so every body is missing until it has been read or fetched.

**Cost.** One scan of the index, and one read for each file: about 14,000 files and four minutes for 15 TB, by estimate. Reading every body of every move would also find a gap in the middle of a file whose last body is intact.
It would leave each rack incomplete for about a day, so a scrub remains the check for that.

**Tests.** `test_a_move_with_an_older_copy_of_the_files_loses_nothing`. `DirectoryPairs` now requires that the start itself detects an older copy.
