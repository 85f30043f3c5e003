# On full disks, a gateway's restart undid a reset of the ages

- **Bug:** Promise L1. A tester (a model) found it on the real programs.
- **Symptom:** A rule lost its `Expiration`, and later got one of 15 days. After a restart, objects expired within 5.5 days.
- **Cause:** The put of the cleared checkpoints failed, so the stored record kept the old ones.
- **Fix:** If the put of a reset fails, the gateway deletes that version of the record.
- **Test:** `LifecycleTest.ResetOfTheAgesOnFullDisksSurvivesARestart`.
- **Cost:** The ages of the prefix's other action are then only in that gateway's memory, until a put succeeds.
