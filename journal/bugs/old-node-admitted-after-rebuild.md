# After a rebuild, a node of release 0.4.0 destroyed versions

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A node had missed the upgrade, and started during a rebuild from an earlier backup. As a primary it ignored
  versioning, and 7 to 13 of 40 puts destroyed the previous version.
- **Cause:** The [lowered feature version](rebuild-lowers-feature-version.md) admitted the node, which then kept the version low.
- **Fix:** The same. The node is refused at its boot.
- **Test:** `UpgradeBackupTest.RebuildKeepsTheVersionAndRefusesAnOlderNode`, and the real node in `test_versions_stay_readable_after_a_rebuild_from_before_the_upgrade`.
