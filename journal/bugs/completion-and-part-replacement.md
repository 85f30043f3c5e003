# A completion and the replacement of its part both succeeded (client-3, history-4)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** One client committed part 1 again while another completed the upload with its earlier version. Both
  calls succeeded, and the acknowledged part was dropped.
- **Cause:** The completion listed the parts and then wrote the manifest. The part's commit read the upload record and
  then wrote its record. Neither write depended on what had been read.
- **Fix:** A put can require another key of its group, optionally with a version. A part's commit requires the upload
  record, and removes the sweep record in the same log entry. A completion puts the sweep record before it lists the
  parts, requires that version, and starts again if it is gone. A second read of the upload record by the part's writer
  would not suffice: a completion that has already listed the parts can commit after it.
- **Test:** `PartReplacementTest.CompletionAndReplacementOfItsPartExcludeEachOther`.
  `OneOfTwoCompletionsSucceedsBesideCommitsOfOtherParts` covers the restarts.
- **Cost:** Two new fields of `WriteRequest`, used from feature version 4. The log's format is unchanged. Both clients
  must be 0.4.0. A completion fails with `kUnavailable` if parts keep committing for a whole request timeout.
- **Uploads of 0.1.0:** Their parts are in other groups, so one log entry cannot do both. The part's writer overwrites the
  sweep record after its commit, if the upload record exists, and only then reports success. That costs one more write, and
  a commit that loses the race gets `kOutcomeUnknown`, because the completion may have listed either version.
  `PartReplacementTest.CompletionOfUnindexedUploadDropsNoAcknowledgedPart` fails without it.
- **Still open:** The race of a library before 0.4.0, or below feature version 4, which
  `UnorderedPartReplacementTest.KnownIssueCompletionDropsAnAcknowledgedPart` shows at feature version 3. The released
  libraries send no condition, and cannot be changed. Refusing their writes would break U1. The primary could derive the
  conditions only by decoding each manifest and scanning the upload's part records inside its write path, where keys and
  bodies are opaque, and the released library would take a refusal for the failure of its caller's condition. That was not built.
