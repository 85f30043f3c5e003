# The return from another store destroyed metadata

- **Found by:** A model tester, who followed the manual with MinIO, without a fault.
- **How it showed:** `backup --mirror` replaced each object with a non-ASCII or empty value, `Expires: 0`, or a capital in a name. Those entries became one opaque `picket-metadata`, and `check` said equal.
- **Cause:** The replication encodes such entries in a header of its own, which `picket-backup` took for a user's entry.
- **Fix:** It decodes that header, and the one with all entries. An entry that is not exactly in that encoding stays as it is.
  A standard header wins over both. At first the second won, and another tester showed that this dropped the application's edits at the store.
- **Limit:** A copy in place usually keeps the encoded entry, so an entry that the application has removed there returns.
- **Test:** `test_return_from_minio_keeps_encoded_metadata`, and `test_mirror_takes_an_edited_header_over_its_encoded_entry`.
