# On full disks, disabling a rule or restarting all gateways restarted the ages

- **Bug:** Promise L4. A tester (a model) found it on the real programs.
- **Symptom:** A rule of 15 days was put on a full cluster, and briefly disabled on day 11. Objects expired after 29 days,
  or after 26.8 days if the only gateway restarted instead.
- **Cause:** `run_round` erased a disabled scope that had no stored record, and with it the unsaved progress. A restart loses that too.
- **Fix:** A disabled scope stays while it has unsaved progress.
- **Test:** `LifecycleTest.DisabledRuleKeepsTheAgesOnFullDisks`.
- **Cost:** None.
- **Still open:** The restart, which `LifecycleTest.KnownIssueRestartOfAllGatewaysOnFullDisksDelaysExpiry` shows.
  Objects expire late, never early. No fix was built. An age must outlast every gateway, so it has to be stored or derived:

| Source of the ages | Why it fails |
| --- | --- |
| The objects' modification times | They come from wall clocks, so objects could expire early, which breaks L1. |
| The nodes, with progress records exempt from the space check | A record lists up to 100,000 uploads, and a bucket can have 1,000 records, which are rewritten in each round. They would use up the reserve that deletes need. |
| The monitors | That needs a new replicated command and feature version. On a full disk, which they may share with a node, they refuse growth beyond about 1 MiB. |
| A file on the gateway's host | Gateways have no data directory, and a replaced host would still lose it. |

Storing only a bounded summary with the monitors could work. It is a new protocol, and was judged too large a risk for a delay.
