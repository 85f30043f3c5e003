# After a gap, the return restored objects whose deletes were never sent

- **Found by:** A model tester of release 0.5.0, from the manual, which called it a limit.
- **How it showed:** `apply-deletes` failed without naming a key, and the next steps made the second site's outdated objects current at both sites.
- **Cause:** The command knew only the pending keys.
- **Fix:** Its decision needs no event, so it now compares every key if the replication is incomplete. If the first site may have lost writes, or is empty,
  it changes nothing and names the keys that differ.
- **Cost:** It then reads each object that may be equal, at both sites.
- **Not fixed:** It still refuses another store, for [these reasons](../failover-return.md). The manual now has the operator settle the pending keys first.
- **Test:** `test_random_histories_end_as_the_model_allows` with a gap, `test_source_that_may_lack_objects_destroys_no_copy` and
  `test_empty_source_with_a_gap_deletes_nothing`.
