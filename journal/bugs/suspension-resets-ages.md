# A lifecycle rule that a rebuild suspended lost its ages

- **Found by:** A tester (a model), on the real programs. Promise L4.
- **How it showed:** A rule of 40 days was suspended by `monitor rebuild`, and put again on day 27. An object expired on day 65.
- **Cause:** A suspended document had no rules, so the gateway deleted their progress records as unused.
- **Fix:** Its rules count as disabled, which keeps the ages and deletes nothing.
- **Test:** `test_suspended_lifecycle_rule_keeps_its_progress` in tests/s3/test_public_objects.py.
- **Cost:** A suspended document that cannot be parsed is now reported as such. A prefix that got its rule after the backup
  still starts again, because the rebuild removes that rule.
