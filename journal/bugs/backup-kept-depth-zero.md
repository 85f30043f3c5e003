# A backup during the upgrade recorded the partition depth 0 for good

- **Found by:** A model tester of the upgrade's steps. No release had it.
- **How it showed:** After one backup through a gateway of 0.5.0, a later restore created a partitioned bucket without its depth, and succeeded.
- **Cause:** That gateway reports no depth, and a saved description was replaced only for another bucket.
- **Fix:** That gateway reports no bucket id either, and a description without one is replaced.
- **Test:** `test_backup_corrects_a_depth_that_an_older_gateway_omitted`.
