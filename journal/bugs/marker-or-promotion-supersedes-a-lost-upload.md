# `read-copy` called a lost upload superseded, although nobody had written its key

- **Found by:** A model tester, who followed the manual.
- **How it showed:** After a loss, a lifecycle rule expired the older version that had become current again. Or the operator removed a version that `check-chunks` had listed, which promoted an older one.
  The listing said `superseded`, for which the manual says to do nothing, and the last step erased the copy.
- **Cause:** Every later row and every later move counted as a user's write.
- **Fix:** Only a later object supersedes a lost put. A later marker gives `marked`, and a later promotion `promoted`, and the manual has a step for each.
- **Limit:** The operator decides those. A marker's row does not say whether a rule wrote it, and a promotion may be a user's own rollback. Repeating the put by default would undo those.
- **Test:** `test_later_marker_or_promotion_supersedes_no_lost_upload`.

The same tester found a third form. The removal of a tag was lost, so a rule for that tag expired the object. Its row was `tagged`, whose step only sets tags.
If the key has no object any more, the row is now `saved`, with the condition `removed`. Test: `test_object_whose_lost_tags_would_have_kept_it_is_saved`.
The first attempt printed `--if-absent`, which the manual's first step runs. A second tester showed that it revived deleted and purged objects.

That tester also found that a later version superseded the lost tags of an earlier one, which kept a tag for its expiry. Only later tags of the same version now do.
Test: `test_lost_tags_survive_a_later_version_and_a_lost_undelete`.
