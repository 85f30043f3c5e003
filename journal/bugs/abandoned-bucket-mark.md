# After an interrupted deletion, a bucket refused writes for a minute

- **Id:** record-5
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** After Ctrl-C on `picket bucket delete`, puts and gets of absent keys got 503 for 60 s.
- **Cause:** Only the deleter or a timeout cleared the mark, and that timeout had to exceed the slowest deletion.
- **Fix:** The deleter renews its mark every 500 ms with the new command `renew_bucket_mark`, and
  `bucket_mark_timeout_ms` is 5 s. Requests outlast that within their default timeout. A creation clears the mark at
  once.
- **Test:** `BucketTest.PutSucceedsAfterTheDeleterHasCrashed`. `DeleterRenewsItsMarkDuringASlowListing` guards the
  shorter timeout.
- **Cost:** An older client does not renew, so its deletion fails with `kUnavailable` if its two listings take over 5 s.
