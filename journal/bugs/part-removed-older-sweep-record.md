# A part's commit removed the sweep record of an older client's completion

- **Found by:** A tester, which is a model, by reading the unreleased fix of client-3.
- **How it showed:** In a simulated cluster, a part committed between the two writes of a 0.3.0 completion. Its 3 unused
  chunks were not reclaimed. It was not reproduced with processes.
- **Cause:** A part's commit removes the sweep record, to restart a completion. An older client used the same key, but
  does not notice the removal, and commits its manifest without a sweep record.
- **Fix:** Completions and parts of this release use another key. Reclaimers since 0.2.0 take the upload's id from the
  record's attributes, so they need no change.
- **Test:** `ReclaimTest.PartThatCommitsDuringAnOlderClientsCompletionIsFreed`.
- **Cost:** None.
