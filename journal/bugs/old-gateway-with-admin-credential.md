# An overlooked gateway of 0.2.0 with the administrator's credential denied public objects

- **Id:** The rest of K40.
- **Found by:** The model that fixed K40.
- **How it showed:** After the import of the documents, it answered 403 for public objects, and confirmed changes of
  policies that had no effect.
- **Cause:** Nodes recognized a gateway only by its credential.
- **Fix:** They also answer no read or write of `picket.gateway` by an administrator's program of 0.2.0. The gateway then
  answers 503 or 500. It still gets the current keys, serves signed requests, and keeps the CORS rules that it has
  read: its other requests cannot be told from those of a program of 0.2.0, which must keep working.
- **Test:** `tests/s3/test_withdrawal.py::test_overlooked_old_gateway_confirms_and_denies_nothing[admin]`.
- **Cost:** The command of 0.2.0 times out on the objects of that internal bucket.
