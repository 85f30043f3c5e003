# `picket get` could leave an empty file after a power loss (client-8)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** After a power loss on XFS, the file that `get` had replaced had 0 bytes. The tester also saw that
  root became the owner of a replaced file, and that a dangling symbolic link was replaced.
- **Cause:** `OutputFile` renamed the temporary file without syncing it, copied only the mode, and resolved only links
  whose target existed.
- **Fix:** It syncs before the rename and reports a failed sync, copies the owner where it may, and follows dangling
  links.
- **Test:** In tests/cluster/test_objects.py: `test_get_keeps_the_old_file_if_the_new_one_cannot_be_synced`,
  `test_get_keeps_the_owner` and `test_get_creates_the_target_of_a_dangling_link`.
- **Cost:** One `fsync` for each file of `get` and `read-copy`.
