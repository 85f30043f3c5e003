# An accepted loss kept unrelated nodes from repairing a bad sector

Found by a tester (a model), before release 0.4.0.

- **How it showed:** A node that never held the group waited without a limit.
- **Cause:** The start assumed that the log might hold any group that the index's checkpoint lacks.
- **Fix:** The state file has a bitmap of the groups on the disk. The loss of a group that is in neither the bitmap nor the
  index does not count.
- **Tests:** `DependentGroupTest.LossOfAGroupThatTheDiskLacksDoesNotCount`,
  `UnreadableBlockTest.StateFileHasTheGroupsThatTheIndexLacks`.
- **Cost:** One field of 512 bytes. Groups whose ids are equal modulo 4,096 share a bit, which can cause a needless wait. A
  replica that was created after the last readable write of the state file, normally within 1 s of the crash, is not checked
  for losses.
