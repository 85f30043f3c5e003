# `monitor backup` replaced a good file with a corrupt one

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The leader crashed while the first page crossed a slow link. The command exited with 0, and the rebuild later called the file damaged.
- **Cause:** The retry of the first page made the new leader take another backup under the same transfer id. The command joined pages of both, and never checked the result.
- **Fix:** It loads the download as a rebuild would, before it replaces the file, and starts again if that fails. That costs one parse.
- **Test:** `OutdatedBackupTest.DownloadFailsIfItsPagesAreOfTwoLeaders`.
