# The mark-out of a slow disk put two copies into one zone

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The only node of one of three zones was slow. After its mark-out, 16 of 16 groups had two copies in one zone, and the
  loss of another zone failed 15 of 32 gets. The hung disks of a whole zone were all marked out too.
- **Cause:** `drain_node` checked only the spare capacity. `node out` and the mark-out of a full node also check the separation.
- **Fix:** It checks the separation too. Such a node stays demoted, and keeps its replicas until an operator acts. At first, all but the last node of a zone
  whose disks all hang could still be marked out. Both checks now count the other slow disks of its zone, or else of its rack, as leaving too.
- **Tests:** `PlacementChange.SlowDiskOfTheThirdRackIsNotMarkedOut` and `SlowDiskTest.DrainsNoDiskOfARackWhoseDisksAllHang`.
