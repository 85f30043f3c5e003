# A suspended key was reported as nonexistent

- **Bug:** Found by a tester (a model) in the fixes for 0.4.0.
- **Symptom:** After a rebuild from an outdated backup, a presigned URL of a key that was never revoked got 403
  `InvalidAccessKeyId`, which a CDN may cache.
- **Cause:** Gateways did not load suspended keys, so they could not tell them from revoked ones.
- **Fix:** A gateway keeps their ids, and answers 503 with the command that ends the suspension.
- **Test:** `test_rebuild_suspends_the_documents_of_an_old_backup` in tests/s3/test_public_objects.py, which used to
  expect the 403.
- **Cost:** None.
