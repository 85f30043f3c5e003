# `read-copy --output` overwrote what it had saved from other groups (admin-2)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** After saving 8 groups into one directory, 26 of 40 objects that were reported as saved were in no
  file.
- **Cause:** A file had the name of the object's version, which is unique only within a group.
- **Fix:** The name is `GROUP-VERSION`, and the listing shows it.
- **Test:** `test_read_copy_saves_several_groups_in_one_directory` in tests/cluster/test_losses.py.
- **Cost:** A script must take the name from the new field `file`, not from `version`.
