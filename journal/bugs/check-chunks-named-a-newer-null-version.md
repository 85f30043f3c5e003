# The step after `check-chunks` destroyed a newer upload

- **Found by:** A model tester, who followed the manual in a bucket with suspended versioning.
- **How it showed:** A user uploaded an unreadable object again. The operator then ran the advised `delete --version-id null`, which destroyed that upload.
- **Cause:** The command printed the id `null`, as [`read-copy` did for lost tags](lost-tags-reached-a-newer-upload.md).
- **Fix:** It prints the id that names only that version.
- **Test:** `test_check_chunks_names_no_later_null_version`.
