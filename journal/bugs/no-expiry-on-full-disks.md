# A lifecycle rule expired nothing while the disks were full

- **Bug:** Promises L4 and O5. A tester (a model) found it on the real programs.
- **Symptom:** A rule that was put to free space deleted nothing, and the cluster stayed full.
- **Cause:** The put of the rule's progress failed with `kNoSpace`, and each round started from the stored record.
- **Fix:** A gateway keeps the unsaved progress in memory for as long as the record's version is unchanged.
- **Test:** `LifecycleTest.ObjectsExpireWhileTheDisksAreFull`.
- **Cost:** Every gateway lists the prefix while no record can be written. Unsaved ages are lost if a gateway restarts, and
  is the only one or the next to write the record. Those objects then expire later.
