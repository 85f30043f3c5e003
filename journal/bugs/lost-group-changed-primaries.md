# `accept-loss --all` overlooked a lost group whose primary kept changing

Found by seed 17940 of the simulator, in which two nodes were demoted every few seconds.

- **How it showed:** The command answered "no group is lost" for two minutes, while the status advised it.
- **Cause:** It selects groups that have lacked a quorum for 10 s of one interval. Each demotion moved the primary of the inactive group.
- **Fix:** An impaired primary keeps a group with two damaged members, because no other could activate it.
- **Test:** `Losses.ImpairedPrimaryKeepsAGroupThatNoMemberCanActivate` failed before.
- **Cost:** None.
