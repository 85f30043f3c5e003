# The step for lost tags tagged a newer upload

- **Found by:** A model tester, who followed the manual.
- **How it showed:** Without versioning, a user uploaded a key again after `read-copy`. The step set the lost tags on the new object, and a lifecycle rule for one of them deleted it.
- **Cause:** The row's `VERSION ID` was `null`, which names whatever object the key has.
- **Fix:** A `tagged` row has the id that names only that version, as a `destroyed` row does. A key without purge may use that id for the current object, as it may use `null`.
- **Test:** `test_lost_tags_reach_no_newer_upload`.
