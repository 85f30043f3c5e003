# `picket-backup` took `NoSuchKey` for a delete

- **Found by:** A model, from public reports of stores that list keys whose data is gone.
- **How it showed:** The source listed 10 keys, and answered 4 with `NoSuchKey`. `backup --mirror` and `check --mirror` skipped those
  and exited with 0. If the destination had a copy, `--mirror` deleted it, and `backup` moved it to `deleted/`.
- **Cause:** A key may be deleted between its listing and its read, so every `NoSuchKey` was taken for that.
- **Fix:** A key counts as deleted only if a listing that starts after its `NoSuchKey` lacks it too. A key that is read and listed three
  times is named as an error. The same holds for the backup's own records, and a copy that is not found after its write is an error.
- **Rejected:** A listing with the key as its prefix, for each absent key. In Picket that asks every group, so 100,000 deletes would
  cost as much as listing 100 million keys. One more full listing costs one request for 1,000 keys, beside a HEAD for each key.
  Its price is memory for the deleted keys of one pass.
- **Other code:** In the command, the reclaimer, expiry and the gateway, `kNotFound` comes from a linearizable read of the key's own
  group, which is proof. The one place where it stood for a loss is in lost-chunks-after-accept-loss.md.
- **Test:** `test_listed_keys_that_get_no_such_key_are_named_and_keep_their_copy` and the three after it in tests/s3/test_backup.py.

## An upload over a narrow link never finished

Python's socket timeout bounds a whole `sendall()`, and `http.client` passes a `bytes` body to one such call. So 48 MiB at 2.6 Mbit/s
timed out after 120 s, in every attempt. A body is now sent in blocks of 64 KiB, and the timeout applies to each.
