# A rebuild lowered the feature version

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The last backup was from before the upgrade. After a power cut that also lost a node, existing versions got
  404 until that node was replaced. Webhooks and replications vanished, and the command's output did not mention them.
- **Cause:** The rebuilt map took the backup's feature version, and the monitors raise it only once every node has reported.
  The advice about subscriptions depended on that version too.
- **Fix:** A node stores the feature version in its boot record, which precedes every entry of that map in its log. The rebuild
  takes the highest, and so does the boot of a disk that it omitted. The advice is unconditional.
  Disks that release 0.5.0 wrote last show version 5 only by versions, fragments, splits or partitioned buckets.
- **Tried:** The highest version among the nodes' builds needs no stored field. But a rebuild during an upgrade would then refuse every node that is not upgraded yet.
- **Test:** `UpgradeBackupTest`, `Rebuild.KeepsTheFeatureVersionWhileANodeIsGone` and `test_versions_stay_readable_after_a_rebuild_from_before_the_upgrade`.

## Still open: disks of release 0.5.0 that show no later feature

Two clusters have a backup from release 0.4.0, and lose their monitors and one node's power. The first had finished its upgrade to 0.5.0, and stored nothing that needs it.
In the second, that node still runs 0.4.0. The backup and the disks that call are the same. Raising the version would lock that node out of the second cluster, so it stays
at 4 until the node reports. `OldReleaseBackupTest.KnownIssueRebuildKeepsTheFeatureVersionWhileANodeIsAbsent` shows it. It ends with each disk's first start under this release.
