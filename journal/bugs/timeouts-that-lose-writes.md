# Two settings could lose acknowledged writes

- **Found by:** The model checker, before release 0.5.0. The manual listed it as a risk of the settings.
- **How it showed:** With `long_down_delay_ms`, two restarted members went on without a third that stayed down. If one of them had been
  rolled back unnoticed, acknowledged writes were lost. `raft_absence_timeout_ms` did the same for the monitors.
- **Cause:** A timer stood in for the operator's knowledge that a disk is gone.
- **Fix:** Both settings are deleted, with the map's flag and the votes' lists that carried them. `picket node lost` and `picket monitor lost` remain.
- **Cost:** A cluster that had set them now needs an operator after a power cut that also destroys a disk. A configuration file that has either key is refused.
  An override in the map is ignored with a warning, until `picket settings reset` removes it (`test_removed_settings.py`).
- **Test:** The model's case `long_down` and the seeds' `long_down_at_once` show the loss if the rule returns.
