# A gateway without monitors answered 200 for a deleted bucket

- **Id:** record-6
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** Right after a DeleteBucket elsewhere, HeadBucket and CreateBucket got 200, and nothing was created.
- **Cause:** Without monitors, the gateway answered from its cached map.
- **Fix:** It looks up an absent key. Nodes report absence only in a bucket that is neither deleted nor marked.
- **Test:** `tests/s3/test_bucket_faults.py::test_gateway_without_monitors_reports_no_deleted_bucket`.
- **Cost:** Without monitors, these calls need one random group, and get 503 if that is down too.
