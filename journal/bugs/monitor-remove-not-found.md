# `monitor remove` removed the monitor, and exited with 3

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** The leader crashed between replicating the removal and answering. The command said that the monitor did not exist.
- **Cause:** The reply is stored after the change, so the next leader executed the retry.
- **Fix:** The command first reads the list of monitors. If the monitor was in it, its later absence is a success.
- **Test:** `tests/cluster/test_monitors.py::test_removal_that_outlives_its_leader_is_not_reported_as_unknown_monitor`.
- **Cost:** One more query.
