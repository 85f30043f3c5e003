# `purge` said that a recovered bucket does not exist

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Before `restore-bucket`, `purge`, and `bucket list NAME` exited with 3, which an erasure job takes for "already gone".
- **Cause:** Both looked the name up themselves.
- **Fix:** They use `make_missing_bucket_error`, and exit with 5. So does `restore`, which shares the scan.
- **Test:** The test of `restore-bucket` in tests/cluster/test_monitors.py.
