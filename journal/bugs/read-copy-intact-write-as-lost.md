# `read-copy` showed an intact write as lost

- **Id:** operator-4
- **Found by:** A tester (a model), on the programs before the release of 0.4.0.
- **How it showed:** After a rebuild, the last write of a copy that only lagged had `LOST = yes`. Its object had been
  deleted since, and putting it again as the manual says would have brought it back.
- **Cause:** The command took `exceeds_loss`, which decides whether a copy is kept, as proof of a loss. A rebuild
  records artificial losses to keep copies, and so does the choice of a copy with a wrong index. A second `accept-loss`
  can also return to the writes that the first one skipped.
- **Fix:** `yes` needs a write that predates no rebuild, and a loss that the group's current history descends from. The
  other writes that exceed a loss are `unknown`.
- **Test:** `tests/cluster/test_monitor_backup.py::test_read_copy_reports_no_loss_for_a_copy_that_lagged_at_a_rebuild`,
  and the end of `test_read_copy_invents_no_loss_after_the_group_returns_to_an_earlier_copy`.
- **Cost:** After a rebuild, a loss that the backup recorded is also `unknown`.
