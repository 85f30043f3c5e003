# Moves to hung disks held every move slot

- **Id:** replication-12
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Three added nodes' disks hung. An earlier node's replaced disk then stayed empty, and 96 of 96
  groups stayed degraded.
- **Cause:** A learner that was up kept its slot without making progress, and placement kept choosing its node.
- **Fix:** For moves, a node with a sync of 5 s or more counts like one that is down: its learners are dropped, and
  placement gives it nothing until the sync ends.
- **Test:** `MembershipTest.MovesToHungDisksDelayNoRefillAndResumeLater`.
- **Cost:** A single sync of 5 s restarts that node's moves.
