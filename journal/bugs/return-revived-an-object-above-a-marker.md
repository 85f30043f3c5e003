# `apply-deletes` revived an object that was destroyed above an older marker

- **Found by:** A model tester, on real processes.
- **How it showed:** The first site failed while the event of a delivered upload was still pending. The application destroyed that object at the second site, where an older marker lay below it. The return copied it back.
- **Cause:** A marker that becomes the newest version again is not changed, and [a trace](return-revived-a-purged-key.md) recorded only the removal of a key's last version.
- **Fix:** The trace records every removal of a newest version that promotes no object. The command consults it whether or not the key has versions.
- **Cost:** A key whose own later put was destroyed in that way is undecided too. The two cannot be told apart, so the model of the random histories now requires that outcome.
- **Test:** `test_object_that_was_destroyed_above_a_marker_is_not_revived`.
