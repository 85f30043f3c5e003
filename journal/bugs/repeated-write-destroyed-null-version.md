# Repeating a lost write after a suspension destroyed the `null` version

- **Found by:** A model tester, who followed the manual. Release 0.5.0 has it too.
- **How it showed:** A put or delete was lost while versioning was enabled, and versioning was suspended afterwards. The repeated write replaced the key's `null` version, which the lost one had kept.
- **Cause:** `read-copy` ignored the bucket's present versioning.
- **Fix:** Such a row has the condition `suspended`, and the manual says to enable versioning first.
  The tester also set tags between the listing and its commands, which `--if-version` ignores. So the printed conditions are now those that `picket restore` uses: the key's last change, and enabled versioning.
- **Tests:** `test_repeated_write_destroys_no_null_version_after_a_suspension`, `test_suspension_after_the_listing_fails_the_repeated_writes` and `test_repeated_write_keeps_the_tags_that_were_set_after_the_listing`.
- **A gap in that:** Another tester found that a key without versions still got `--if-absent`, which ignores a later marker, and a lost delete `--if-version`. Both now use the key's last change.
  Test: `test_changes_after_the_listing_fail_a_repeated_creation_and_delete`.
