# Open: the status counts an empty former holder as a source

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** A holder with an empty disk was drained before its repair had ended. The status showed 0 missing fragments while 98
  existed nowhere, so `PicketFragmentsEndangered` could not fire.
- **Cause:** `is_source` in holder_state.cc ignores what the former holder lacks.
- **Possible fix, not tried:** Count a former holder only if it was complete when it was replaced.
- **Expected failure:** `DamageStatus.KnownIssueFragmentsThatAFormerHolderLacksCountAsMissing`.
