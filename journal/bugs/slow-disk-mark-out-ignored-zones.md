# The mark-out of a slow disk put two copies into one zone

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The only node of one of three zones was slow. After its mark-out, 16 of 16 groups had two copies in one zone, and the
  loss of another zone failed 15 of 32 gets. The hung disks of a whole zone were all marked out too.
- **Cause:** `drain_node` checked only the spare capacity. `node out` and the mark-out of a full node also check the separation.
- **Fix:** It checks the separation too. Such a node stays demoted, and keeps its replicas until an operator acts. Of a zone whose disks all
  hang, only the last node is sure to stay in.
- **Test:** `PlacementChange.SlowDiskOfTheThirdRackIsNotMarkedOut`.
