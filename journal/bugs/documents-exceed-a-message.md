# Large bucket documents stopped S3, or were dropped by the upgrade

- **Bug:** tools-1, tools-5 and tools-7. Found by a tester (a model).
- **Symptom:** After an import of 70 MB of documents, all signed requests got 503. A gateway behind 100 Mbit/s never
  loaded 30 MB. Rules of 240 KB, whose escapes took them above 768 KiB, vanished in the upgrade.
- **Cause:** All documents went into one reply, which exceeded the frame or the timeout. The import skipped an oversized
  document, and then deleted its object.
- **Fix:** Gateways load the documents in pages. A change that does not enlarge a document is accepted above the total
  limit. The import omits the escapes that XML does not need; a document that stays too large keeps its object, and
  shows in the status.
- **Test:** `DocumentImportTest.DocumentsAboveTheirTotalLimitLoadInPagesAndCanShrink` and
  `RulesThatAreTooLargeWithTheirEscapesAreImported`.
- **Cost:** None.
