# The holder of a presigned PUT chose the object's ETag

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With unsigned `x-picket-replication` and `x-picket-etag`, new bytes were stored under the former ETag.
  `If-None-Match` got 304, and a copy conditioned on the reviewed ETag published them.
- **Cause:** Those headers did not have to be signed, and any key with put could use them.
- **Fix:** They must be signed ([the same rule](digest-through-presigned-head.md)). Choosing an ETag also needs get, list, put, delete and
  configure for the whole bucket, and `replication create` fails without them. Those are the rights that the manual has always given a
  replication, so none needs a new key. One with fewer rights gets 403, and its keys stay pending.
- **Considered:** A right `replicate`. A key cannot be changed, so every replication would have stopped at the upgrade until its key was
  revoked and imported again. The cost of doing without it: a key with `--read` and `--write` for a whole bucket can still choose an ETag
  there. `--read --put --delete` cannot.
- **Test:** `test_only_a_key_that_controls_the_bucket_chooses_an_etag` and
  `test_unsigned_headers_neither_choose_an_etag_nor_reveal_a_digest` in tests/s3/test_unsigned_fields.py.
