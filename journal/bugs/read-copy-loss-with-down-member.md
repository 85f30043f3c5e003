# `read-copy` showed writes as lost that a down member supplied

- **Id:** none
- **Found by:** A model, while it fixed the other wrong answers of `read-copy`.
- **How it showed:** `node lost` ran while the only running member lagged. The third member returned with the later
  writes, but the lost disk listed them with `LOST = yes`.
- **Cause:** The loss has the version of the newest member that has reported, which is then only a lower bound.
- **Fix:** The loss records that, and the writes above such a bound are `unknown`.
- **Test:** `tests/cluster/test_losses.py::test_read_copy_invents_no_loss_of_writes_that_a_down_member_supplied`.
- **Cost:** A new field in the map, which no server's decision reads. What a monitor before 0.4.0 recorded or forwarded
  lacks it, and gets `unknown`.
