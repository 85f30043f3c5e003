# The return from another store undid unsent writes, and deleted refused objects

- **Found by:** A model's review listed the first. A model tester had the second as a lead, and a test with MinIO reproduced it.
- **How it showed:** `backup --mirror` replaced or deleted each pending key at the first site. The manual said to repeat those writes at the store first,
  which is impossible for a key or metadata that the store refuses.
- **Fix:** The manual saves the pending keys, and the mirror changes none of them. It names those that differ. The operator releases the ones that the application has
  written since, and the new replication sends the others.
- **Why `apply-deletes` still refuses another store:** It must know whether the store's state follows the failover. A delete without versioning leaves nothing there, and `Last-Modified`
  has whole seconds of a clock that no site shares. Without a conditional delete, it could also remove a concurrent upload.
- **Cost:** An option of `picket-backup`. The mirror exits with 1 while it keeps a key.
- **Tests:** `test_manual_fails_over_to_minio_and_returns`, `test_return_from_minio_keeps_the_objects_that_it_has_refused`.
- **A bug of this fix:** After a loss at the first site, the manual treated every differing key as unsent, so the new replication destroyed the store's only copies. A model tester showed it with MinIO.
  The file now says whether the source may have lost writes. The mirror then refuses it, and the manual takes every key from the store, which versioning makes reversible.
  Test: `test_return_from_minio_keeps_what_the_first_site_has_lost`.
