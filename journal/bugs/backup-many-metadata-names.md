# `picket-backup` could not restore an object with many metadata names

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** `restore`, `undo` and `--mirror` failed with `RequestHeaderSectionTooLarge` for 200 entries of 35 bytes.
- **Cause:** The program chose standard headers by the metadata's size, but a request has each name twice, with a prefix.
- **Fix:** It computes the headers' size, and uses the native header if they do not fit.
- **Test:** `tests/s3/test_backup.py::test_many_metadata_names_are_restored`.
- **Cost:** None.
