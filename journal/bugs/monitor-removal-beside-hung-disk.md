# `monitor remove` counted a monitor with a hung disk

- **Found by:** A tester (a model), on real processes.
- **How it showed:** A healthy follower was removed while the disk of the other hung. Nothing committed afterwards.
- **Cause:** A monitor with a hung disk still answers heartbeats, and the guard asked for no more.
- **Fix:** Such a monitor counts neither for a change of members, nor as a successor, nor for its promotion.
- **Test:** `Replication.RefusesARemovalThatLeavesAMajorityOnlyWithAHungDisk` failed before. The tester's case passes.
- **Cost:** None.
- **Not changed:** Another tester paused a monitor 0.3 s before the removal of a third, and the remaining two had no quorum
  until it resumed. A pause just after the removal has the same effect, so no check can prevent that.
