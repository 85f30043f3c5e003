# Restoring one key's earlier version overwrote other keys

- **Id:** operator-1
- **Found by:** A tester (a model), on the programs before the release of 0.4.0.
- **How it showed:** The manual's command for an earlier version of `avatars/12` also replaced `avatars/123`, whose last
  upload was in no backup. It exited with 0.
- **Cause:** The manual used `--prefix KEY`, and no option selected exactly one key.
- **Fix:** `restore` and `undo` take `--key`, and the manual uses it. An absent or empty key is an error.
- **Test:** `tests/s3/test_backup.py::test_restoring_an_earlier_version_changes_no_other_key` runs the manual's command.
- **Cost:** None.
