# The header misdescribed a read of an empty last part (C5)

- **Found by:** A tester, which is a model.
- **Symptom:** A read with the `part_number` of an empty last part returned an empty body. `include/picket/client.h` said that a
  part that starts at the end of the object fails with `kInvalidRange`.
- **Cause:** The comment applied the rule for ranges to parts. `resolve_range` refuses only a part that the object does not have.
- **Fix:** The comment was corrected, not the code: S3 clients that download by part number need the empty body.
- **Test:** `LargeObjectTest.EmptyLastPartHasAnEmptyBody` checks what the comment now says. The behavior is unchanged, so it never failed.
- **Cost:** None.
