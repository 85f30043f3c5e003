# A migration failed for objects without a Content-Type

- **Id:** none; it was in the first `picket-backup`, never released. Found by its developer (a model).
- **Symptom:** A migration to SeaweedFS named every `.jpg` without a `Content-Type`, and exited with 1.
- **Cause:** That store infers a type where a write has none.
- **Fix:** After the first such copy, writes to that remote state `binary/octet-stream`, which is what Picket serves.
- **Test:** `test_destination_infers_no_content_type` in `tests/s3/test_backup.py`.
