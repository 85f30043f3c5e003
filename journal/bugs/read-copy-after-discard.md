# `read-copy` denied a loss after another copy was discarded

- **Id:** none
- **Found by:** A model, while it fixed the other wrong answers of `read-copy`.
- **How it showed:** Two disks had a lost write. After `discard-copies` of one, the other listed it with `LOST = no`.
- **Cause:** A discard raises the version of the loss.
- **Fix:** The loss also keeps its original version, which `read-copy` uses.
- **Test:** `tests/cluster/test_losses.py::test_read_copy_denies_no_loss_after_another_copy_was_discarded`.
- **Cost:** A new field in the map, which no server's decision reads. What a monitor before 0.4.0 recorded or forwarded
  lacks it, and gets `unknown`.
