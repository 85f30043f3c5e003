# A write in progress got 403 when a rebuild suspended its key

- **Found by:** A model tester's audit, which rebuilt the monitors under load.
- **How it showed:** The write got "revoked or expired during the request", which SDKs do not retry. A new request of the same key got 503.
- **Cause:** The check at the commit took every key that is not in force for revoked.
- **Fix:** It gives a suspended key the same 503 as the check of the header.
- **Test:** `test_write_in_progress_of_a_suspended_key_may_be_repeated`.
