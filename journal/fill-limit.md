# One fill limit for all background writers

In release 0.5.0, moves stopped at 85% of one device. Coding, conversions and log archives each stopped only when puts were refused. Model testers
found four outages of that kind. `base/fill_limit.h` now has the rule, for the monitors and the nodes:

    used <= 0.85 * (used + garbage + free)

`used` is the live bodies and the index with its reserve. `free` is what puts may take, so the store's reserves and other programs' files count on
neither side.

| Writer | Devices | Who decides |
| --- | --- | --- |
| Moves of replicas and fragments | Both | The monitors, from the reports |
| Coding | Both, of each holder | The primary, from the holders' answers |
| Converting back | Both, of each member | The primary, from the heartbeats |
| Log archive | That of the index | Each node |
| Old files in a `body_dir` | That device | Each node removes them down to the limit |

Puts, repairs, compaction and the removal of rows and files ignore the limit.

## What failed

**The rule alone.** Converting back on simulated disks of 16 MiB still had 312 of 600 puts refused. There were two causes:

| Change | Refused puts |
| --- | --- |
| A node also keeps a tenth of the usable space free. A ninth of each disk was garbage that compaction did not free. | 295 |
| A store adds extra spare segments only while the file system has four segments free. Its spares had filled the file system, which refuses puts, with 17% of the disk unused. | 199 |
| Both | 0 |

Removing the extra spares as well failed `PermanentlyFullDiskTest.CompactionLeavesASpareIfTheSpaceIsTakenLater`, in which another program takes their space.
That test's index has no size. A real store does remove them once less than its index's reserve is free, so the known issue of compaction on a shared
full disk may be wider than the test shows.

Counting no garbage as free was rejected without a run: a busy store may hold as much garbage as free space, so conversions could have stopped at 70%.

**Stopping all coding at the limit** was rejected too. Coding is how an operator frees a cluster that is 90% full, and every holder would have refused
its first fragment. Each holder computes from the map whether it loses more in full copies than it gains in fragments, and if so, the limit does not
apply to it. That assumes that all groups make progress. A node can still fill up if the groups that it is a member of are blocked by a small holder
while those that it holds fragments for are not.
