# The return restored a deleted object, and replaced unsent uploads

- **Found by:** Model testers of release 0.5.0. The manual called the replaced uploads a limit.
- **How it showed:** A delete and then a put of one key were unsent. After the return, both sites served the deleted object. An unsent put followed by
  the destruction of the old version by id did the same. Every other unsent upload or change of tags survived only as a noncurrent version.
- **Cause:** `apply-deletes` skipped each key that had an object, unless that was promoted.
- **Fix:** A key that the second site has not written since the failover gets the first site's [present state](../failover-return.md). The copy is conditional.
  For a key without versions, the condition is `if_absent`, which also holds after a concurrent delete. So the command looks again, and removes its copy then.
- **Cost:** The unsent objects pass through the command's host, 16 at a time.
- **Test:** `test_unsent_changes_arrive_whole`, `test_random_histories_end_as_the_model_allows` and `test_manual_fails_over_and_returns`.
