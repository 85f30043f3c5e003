# `apply-deletes` undid a delete during its copy

- **Found by:** A model tester of the unreleased return by versions.
- **How it showed:** The application deleted a key at the second site while its unsent upload was copied. The object reappeared, and stayed after a
  kill or with suspended versioning.
- **Cause:** The copy committed with `if_absent`, which also holds above a new marker, and was removed afterwards.
- **Fix:** The commit requires that the key has no row at all, and the removal is deleted. A primary of release 0.5.0 always fails that condition, so
  the command names those keys until that site is upgraded.
- **Test:** `test_copy_undoes_no_delete_during_its_transfer` in tests/s3/test_unsent_changes.py.
