# `read-copy` answered "holds no copy" for a disk with a damaged index

- **Found by:** A model. It was reproduced on real processes.
- **How it showed:** With zeros in the index's table, the command exited with 3, "not found", although the segments held the group's
  objects. With `--retained`, it said that the disk retains 0 copies. Only the first run also logged the damage.
- **Cause:** The command opens the store as a node does, which replaces a corrupt index by an empty one. It ignored the store's
  report that unknown groups were lost.
- **Fix:** It then says that the index or a part of the log is lost, and exits with 5. It still cannot read segments without their index.
  Once the node has booted on that disk, the report is cleared, and the command describes the new index.
- **Test:** `test_read_copy_reports_a_damaged_index` failed before, with and without `--retained`.
- **Cost:** On such a disk, it also exits with 5 for a group that the node never had.
