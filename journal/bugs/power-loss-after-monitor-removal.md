# After a power loss, the monitors waited for one that had just been removed

- **Id:** K46
- **Found by:** Seed 9060 of the simulator, in a model's run. It cut all power 0.6 ms after a removal was confirmed.
- **Cause:** After a reboot, an election needs every member of each configuration since the stored commit index. No monitor had written the index that covered the removal.
- **Fix:** Once a removal is committed, the leader appends a no-op, and confirms the command when that is committed too. Every disk that has the no-op got the commit index
  with it, and every possible winner has the no-op. A leader that has removed itself hands over only then.
- **Tried:** Confirming after the leader's own write does not suffice, because a follower with a longer log may have to win.
- **Test:** `Trust.PowerLossRightAfterARemovalDoesNotWaitForTheRemovedMonitor`, which was the expected failure. It now has 20 seeds, and half of them remove the leader.
- **Cost:** `picket monitor remove` takes one more commit. A power loss before its reply can still leave the wait, like any power loss beside an absent monitor.
