# A disk with rare late syncs was not demoted under light load

- **Id:** K43, its first half
- **Found by:** A model, while it measured the slow-disk detector.
- **How it showed:** At four puts a second, 1% of syncs took 300 ms, and the node kept its roles.
- **Cause:** Outliers counted only within 20 s, and these were 25 s apart.
- **Fix:** Up to 16 syncs a second, eight severe outliers in 5 minutes demote a node, if most disks with a similar load
  had none. This rule never marks a node out.
- **Test:** `FaultyNode.DiskWithOnePercentOfLateSyncsIsDemotedUnderLightLoad`.
- **Limit:** Late syncs that are over 43 s apart on average count as normal.
