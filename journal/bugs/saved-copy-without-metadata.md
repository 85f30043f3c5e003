# Saving a kept copy dropped its metadata and tags

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The manual's `read-copy` wrote only bodies. After `discard-copies`, the content types, metadata and tags were gone.
- **Cause:** Only `--json` printed them.
- **Fix:** `--output` writes `FILE.attributes` beside each body, and `picket put --attributes` stores them again. Adding `--json` to the manual was
  rejected: JSON replaces bytes that are not UTF-8, and the operator would retype up to 256 entries.
- **Test:** `test_saved_object_returns_with_its_metadata_and_tags` in tests/s3/test_kept_copy_steps.py.
