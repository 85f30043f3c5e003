# `picket local up` put a revoked key back in force

- **Bug:** access-8. Found by a tester (a model) on 0.3.0.
- **Symptom:** The key of `cluster.json` worked again after its revocation and another `local up`.
- **Cause:** Every run stored the key.
- **Fix:** `cluster.json` records that the key was stored. A directory of an earlier release counts as having it.
- **Test:** `test_local_up_restores_no_revoked_key` in tests/s3/test_withdrawal.py.
- **Cost:** After a rebuild without a backup, the key needs `access-key import`.
