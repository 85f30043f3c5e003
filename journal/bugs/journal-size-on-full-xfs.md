# After a restart on a full XFS, compaction overflowed the index's journal

Found by a tester (a model), before release 0.4.0.

- **How it showed:** Three nodes restarted on full disks. Deletes failed after 2,560 of 28,000, and after another restart
  reads did too.
- **Cause:** A full XFS refuses `fallocate()` even for an allocated range. The journal's reserved size stayed 0, so
  compaction never paused, and its rewritten rows filled the journal.
- **Fix:** A range that the file has allocated already counts as reserved.
- **Test:** `test_journal_keeps_its_space_after_a_restart_on_a_full_xfs`.
