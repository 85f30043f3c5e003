# A `body_dir` that returned did not get its bodies back

Found by model testers of release 0.5.0, on real processes. An audit had seen the second trigger earlier, and the manual called it a limit.

**How it showed.** Four holders of 6+3 started once with their hard disks unmounted, which the manual advised. With the unchanged disks back, 41 of 64 objects got 503 for good.
After a start on older copies of the directories it was 19 of 39. A rolling restart onto empty directories, with clean groups in between, lost all three replicas or every coded body, without any cache.

**Cause.** A row has one location. The repair wrote each body into the temporary directory, and replaced the location. When the right directory returned, nothing named its bodies, and the sweeps then erased them.

**Fix.** After a start that finds a loss, `BodyRelinker` reads the extent headers of all files, and gives each missing row the body that matches it (S33). A file is not swept before that.

| Option | Why not |
| --- | --- |
| Refuse a start on another token without a setting | A replaced disk needs the same start, so operators would always set it. It also brings nothing back. |
| Verify fragments in place, and keep their locations | It does nothing for an empty directory. |
| Keep the former location in the row | It needs no read of the hard disk, but an older `data_dir` moves bodies without the current index ever learning of it. |
| Search before the node starts | About a day for 20 TB, by estimate. |

A repair that stalls searches the orphans too, because a row may arrive after the start, as on a new SSD.

**Costs.** The search reads up to 1 MiB at each header, and each matched body once, as background work. It ends when no body is missing. Until it has passed a file, that file's dead bodies keep their space.
A body that was written ahead of its entry has no version in its header, so it matches by size and 64-bit checksum alone.

The manual's first steps for the hidden directory said to move its files into `body_dir`. A model tester lost 20 of 28 objects that way, because an older copy has the same file names. The steps now have a command that replaces no file, and a test runs it.

`RequiresMountsFor` is not in the unit. The template does not know the paths, and systemd does not retry a start whose dependency has failed. The manual's layout already makes such a start fail, and it now has the drop-in for other layouts.

**Tests.** `tests/cluster/test_returning_directories.py`, `BodyRelinkerTest` in `store_test`, and the scenarios `ReturningDirectories`.
