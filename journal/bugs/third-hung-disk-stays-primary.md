# The third hung disk of a rack stayed primary

- **Id:** replication-5
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With three hung disks among nine nodes, two were demoted. The third refused every put of its groups
  once its write queue was full.
- **Cause:** The limit on demotions also applied to a disk that hung.
- **Fix:** A node with a sync of 5 s or more is exempt from the limit. It must still be an outlier against the median
  node, so a stall of most disks demotes nobody.
- **Test:** `SlowDiskTest.DemotesEveryHungDiskOfARack`.
- **Cost:** None.
