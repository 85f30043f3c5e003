# Noisy hosts caused many epochs, and load demoted healthy ones

- **Found by:** Models, in runs on 600, 360 and 60 hosts. The 360 had 46 epochs in 30 s without a fault. On the 60, each closed-loop preload demoted up to three healthy nodes.

| Cause | Fix | Test in `StallingHostTest` |
| --- | --- | --- |
| A silence of 180 ms always caused a handover, however common such stalls were. | Stalls of up to 360 ms that end by themselves raise that time. | `ASilenceMustOutlastLongStallsThatHaveEnded` |
| Returns of roles took an epoch in each second, beside all other epochs. | Changes that can wait join another epoch, or keep the mean at one a second. | `ReturnsKeepTheEpochsAtOneASecond` |
| A host got its roles back after 40 s just below its limit, which it reached by having none. | Its backoff lasts until it has been below half of the limit for 10 s. | `AHostThatStallsOnlyAsAPrimaryLosesItsRolesOnce` |
| Nodes whose stalls a surge excused counted as zero, and so lowered the limit of the others. | A surge excuses no stall. | `StallsOfASaturatedClusterRaiseTheLimit` |
| Near saturation, the stalls of equal hosts differ tenfold. | The limit is ten times the median node's stalls. Its floor is unchanged. | `TheBottleneckOfAClosedLoopIsNoOutlier` |
| A failed primary's role could go to a saturated member, which then lost it again. | The member with room is preferred. | `AFailedPrimaryIsReplacedByTheMemberWithoutAQueue` |

**Cost.** Where two racks have had such stalls in the last minute, a single silent node hands over up to 180 ms later. A failed rack does not.
Roles can return up to 3 s later. [stalling-hosts.md](../stalling-hosts.md) has the measurements, and what remains.
