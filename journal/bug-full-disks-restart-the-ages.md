# On full disks, disabling a rule or restarting all gateways restarted the ages

- **Bug:** Promise L4. A tester (a model) found it on the real programs.
- **Symptom:** A rule of 15 days was put on a full cluster, and briefly disabled on day 11. Objects expired after 29 days,
  or after 26.8 days if the only gateway restarted instead.
- **Cause:** `run_round` erased a disabled scope that had no stored record, and with it the unsaved progress. A restart loses that too.
- **Fix:** A disabled scope stays while it has unsaved progress.
- **Test:** `LifecycleTest.DisabledRuleKeepsTheAgesOnFullDisks`.
- **Cost:** None.
- **Still open:** The restart, which `LifecycleTest.KnownIssueRestartOfAllGatewaysOnFullDisksDelaysExpiry` shows.
  A fix needs space that is reserved for the progress records. None was attempted, for lack of time.
