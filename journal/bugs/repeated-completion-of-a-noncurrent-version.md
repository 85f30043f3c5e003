# A repeated completion got 404 although its version existed

- **Found by:** A model tester, by reading. A test on real processes reproduced it.
- **How it showed:** A completion succeeded, and another put replaced its object. A repetition, as after a lost response, got `NoSuchUpload`, although the bucket kept that version.
- **Cause:** The gateway looked for the upload's id only in the current object.
- **Fix:** With versioning, it also searches the key's newest 1,024 versions. The bound keeps a wrong upload id from scanning a long history.
  A destroyed object leaves nothing to find, so that repetition still gets 404.
- **Test:** `test_completion_may_be_repeated_after_its_version_was_replaced`.
