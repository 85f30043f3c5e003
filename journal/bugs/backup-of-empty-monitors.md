# `monitor backup` replaced the last backup with an empty one

- **Id:** admin-1
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** A regular backup between the bootstrap of empty monitors and their rebuild exited with 0 and left
  13 bytes. With no running node, nothing could restore the map.
- **Cause:** Only changes were refused at epoch 0. Queries were answered from the empty state, so keys, settings and
  buckets were also reported as absent.
- **Fix:** Monitors without a map answer only the status and the events. A backup needs groups. The rebuild refuses a
  backup without groups, and a file of 0 bytes, which had counted as no backup.
- **Test:** `test_empty_monitors_replace_no_backup_and_deny_no_bucket`.
- **Cost:** None.
