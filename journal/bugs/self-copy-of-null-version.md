# A copy of the version `null` onto itself destroyed a concurrent put

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With versioning suspended, a client changed metadata by copying `KEY?versionId=null` to `KEY`. A put that was
  acknowledged during the copy existed in no version afterwards, and a concurrent delete was undone.
- **Cause:** A source with a version id made the commit unconditional. That is right for an id that names one fixed version, but a write
  replaces `null`.
- **Fix:** Every copy of `null` to its own key is a copy in place. The primary commits it only if the key's newest version is unchanged.
  If `null` is noncurrent, that version is listed before the source is read, and `If-Match` is evaluated on it. The gateway's map may be
  outdated, so this also applies while versioning is enabled. It costs one log entry and one listing, and a concurrent write now gives 409.
- **A way around it:** A second model tester tagged or purged a noncurrent `null` during the copy. That changes no newest version, so the copy
  committed and undid the write. From feature version 6 on, the primary also compares the change version of `null`, in a second lookup.
- **Test:** `test_copy_onto_itself_keeps_a_concurrent_write` in tests/s3/test_null_version.py, and `NullVersionCondition` in `client_cluster_test`.
