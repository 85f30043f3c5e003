# A backup kept a version that was replaced before it began

- **Found by:** A tester (a model), on the real programs and without a fault. Promise O15.
- **How it showed:** A key was replaced after one backup, and deleted during the next. That exited with 0, and `latest/` kept
  the first version.
- **Cause:** The first pass only checked that each record's key existed. The second, which copied, no longer listed the key.
- **Fix:** The first pass updates or archives every record. The second adds only the keys that have none.
- **Test:** `test_delete_during_a_backup_leaves_no_replaced_version` in tests/s3/test_backup.py.
- **Cost:** For each unchanged object, one HEAD goes to the destination instead of the source.
- **Regression:** The first version never replaced a damaged record with a hashed name, which a tester (a model) found. The second pass
  now updates those too: `test_damaged_record_with_a_hashed_name_is_replaced`.
