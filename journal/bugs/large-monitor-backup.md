# A monitor backup above 16 MiB could not be restored

- **Id:** admin-3, stress-2, review-2
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** `monitor backup` wrote 18 MB, and every `monitor rebuild` with it timed out.
- **Cause:** The backup travelled in one frame. A client's frame has 16 MiB, and a server's 64 MiB, which also limited
  the download.
- **Fix:** Both directions use pages of 512 KiB. The leader holds the bytes in between, and the command starts over
  after a change of leader. The limit is that of a Raft snapshot, 1 GiB.
- **Test:** `test_rebuild_loads_a_backup_that_exceeds_a_frame`, `RebuildTest.PagesOfABackupAreOfOneStateAndOneLeader`,
  `RebuildTest.AnUploadIgnoresRepeatedPages`.
- **Cost:** A new query. Older commands and monitors still exchange whole backups, and the file's format is unchanged.
