# A key without publish lifted an acknowledged public-access block

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A key with `--write` repeated DeletePublicAccessBlock while an administrator blocked a public bucket. The bucket was
  public after 20 of 20 blocks.
- **Cause:** The gateway checked the rights once. It took the change's epoch later, and retried a conflict without a new check.
- **Fix:** Each attempt takes its epoch first and then checks the rights. The monitors refuse a change of the block if the block or the
  policy is newer than that epoch.
- **Test:** `test_key_without_publish_lifts_no_concurrent_block` in tests/s3/test_rights_at_commit.py, and `CommitRightsTest`.
