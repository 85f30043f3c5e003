# `read-copy` saved no chunked object, and showed no lost delete (K8)

- **Found by:** a model, in the review before 0.3.0.
- **How it showed:** The manual stated both limits. `discard-copies` then erased the last copy of the lost chunks.
- **Cause:** The command read only the object records of one group.
- **Fix:** It assembles a chunked object from the disk, the running cluster, and chunk files that it has saved from
  other copies. It also finds the objects of other groups that have a chunk among the copy's lost writes. It reports a
  lost delete for each object of the running group that the copy lacks, although the copy's log ends after that object's
  version.
- **Test:** In tests/cluster/test_losses.py: `test_read_copy_assembles_chunks_from_the_copy_and_the_cluster`,
  `test_read_copy_names_missing_chunks_and_takes_them_from_another_copy` and
  `test_kept_copy_outlasts_repeated_commands_and_can_be_saved`.
- **Cost:** The command lists the copy's group, and the bucket of any lost chunk without a manifest in the copy. If it
  cannot, it saves what it has, and then fails. A row that a corrupt index has dropped looks like a lost delete.
