# `read-copy` reported deletes that never happened

- **Id:** operator-3
- **Found by:** A tester (a model), on the programs before the release of 0.4.0.
- **How it showed:** One `accept-loss` skipped five puts, and a second one returned to the copy that had them. The copy
  in between listed all five as lost deletes, which the manual says to repeat.
- **Cause:** The command assumed that a copy had seen every version below its last one.
- **Fix:** If a loss lies between the object's epoch and the copy's last one, or a rebuild may have forgotten one, the
  row is `unknown` and `absent`, and is not among `lost_deletes`. Only the epochs of the losses count, because
  `discard-copies` raises their versions.
- **Test:** `tests/cluster/test_losses.py::test_read_copy_invents_no_loss_after_the_group_returns_to_an_earlier_copy`.
- **Cost:** A real lost delete of an object that predates an earlier loss or rebuild is also `unknown`.
