# Repeating a lost write after a suspension destroyed the `null` version

- **Found by:** A model tester, who followed the manual. Release 0.5.0 has it too.
- **How it showed:** A put or delete was lost while versioning was enabled, and versioning was suspended afterwards. The repeated write replaced the key's `null` version, which the lost one had kept.
- **Cause:** `read-copy` ignored the bucket's present versioning.
- **Fix:** Such a row has the condition `suspended`, and the manual says to enable versioning first.
- **Still open:** The printed condition covers only the key's object. A suspension or a change of tags between the listing and its commands goes unnoticed, because `picket put` has no option for those.
- **Tests:** `test_repeated_write_destroys_no_null_version_after_a_suspension`, and the expected failure `test_repeated_write_keeps_the_tags_that_were_set_after_the_listing`.
