# The steps that made a backup from a monitor's copy lost a bucket

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The manual started the only monitor on its old copy, and ran `monitor lost` and `monitor backup`. A gateway meanwhile
  served a revoked key, and denied an existing bucket. A client created that one again, and the rebuild then omitted another bucket.
- **Cause:** The old copy led, and issued the ids of later buckets again.
- **Fix:** `monitor rebuild --backup` reads a directory itself, so no monitor runs on it. Of one of several monitors, it takes only the committed entries,
  and says how many it omits. A damaged log needs `--force`: the first version ended at the damage without a word.
- **Test:** `test_only_monitor_does_not_lead_with_an_old_disk_after_every_node_restarts` and `test_rebuild_from_a_damaged_directory_needs_force`.
