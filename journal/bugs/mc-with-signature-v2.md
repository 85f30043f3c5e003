# `mc mirror -a` and `mc ilm rule ls` failed with signature version 2

- **Id:** a variant of K46
- **Found by:** A tester, which is a model, after the fix of K46.
- **How it showed:** With `--api S3v2`, both got `SignatureDoesNotMatch`.
- **Cause:** The gateway expected `metadata` and `withUpdatedAt` in the signed text, and mc does not sign them.
- **Fix:** They are unsigned. They have no effect, so a presigned URL for a lifecycle configuration is still accepted.
- **Test:** `tests/s3/test_signature_forms.py::test_mc_with_v2_signatures`.
- **Cost:** None.
