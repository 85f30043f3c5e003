# `apply-deletes` ignored an unsent undelete

- **Found by:** Two model testers of release 0.5.0.
- **How it showed:** The first site had removed a delete marker. The command exited with 0, and after the return both sites answered 404.
- **Cause:** It skipped each key that had no object at the second site.
- **Fix:** It copies the object if the second site's marker precedes the failover, on the condition that this marker is still the newest version.
- **Test:** `test_unsent_changes_arrive_whole` and `test_random_histories_end_as_the_model_allows`.
