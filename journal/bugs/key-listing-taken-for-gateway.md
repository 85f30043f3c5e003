# `access-key list` with the gateway credential reported a gateway of 0.2.0

- **Bug:** access-13. Found by a tester (a model) on 0.3.0.
- **Symptom:** The command was refused, and the status named a gateway that did not exist.
- **Cause:** It sent the same query as a gateway of 0.2.0.
- **Fix:** Its query asks for a page, which that release never does.
- **Test:** `test_key_listing_is_not_taken_for_an_old_gateway` in tests/s3/test_withdrawal.py.
- **Cost:** None.
