# Existing versions answered 404 while the feature version lacked them

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After a rebuild of the monitors from a backup that predated the upgrade, GET and DELETE of existing versions got
  `NoSuchVersion`, so an erasure looked done. Puts with tags got 501.
- **Cause:** The gateway took a feature version below 5 as proof that no version exists.
- **Fix:** In a bucket that has versioning, those requests get 503 until the feature version allows them.
- **Test:** The tester's script, on real processes: 20 of 20 requests got 404 before, and none does now. No test of the gateway alone reaches this
  state, because it needs a rebuild that lowers the feature version.
