# A rebuild from an uploaded backup skipped the import of the documents

- **Bug:** Found by a tester (a model) who read the fixes for 0.4.0.
- **Symptom:** A rebuild from a backup that predates the import of 0.2.0's documents marked that import as finished.
  The buckets' policies and rules were then never imported.
- **Cause:** The rebuild took an empty `RebuildRequest.backup` for the absence of a backup. That field is also empty
  if the backup arrives in pages, by `transfer_id`.
- **Fix:** It checks the loaded backup.
- **Test:** `PendingImportTest.RebuildFromAnUploadedBackupSkipsNoImport`.
- **Cost:** None.
