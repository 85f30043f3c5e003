# A browser could not read `KeyTooLongError`

- **Bug:** Promise S12. A tester (a model) found it by reading the code.
- **Cause:** The request's parser checked the key's length, so the preflight failed, and the error had no CORS headers.
- **Fix:** The router checks it after the CORS rules.
- **Test:** `test_cors_rules` in `tests/s3/test_browser_uploads.py`.
- **Not changed:** A saturated thread's `SlowDown` has no CORS headers, because verifying the rules is work that the refusal sheds.
