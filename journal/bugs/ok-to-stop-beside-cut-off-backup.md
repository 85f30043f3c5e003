# `ok-to-stop` approved a primary whose backup had just missed writes

- **Found by:** A tester (a model), on real processes.
- **How it showed:** For about 2 s after puts that a cut-off backup lacked, the command exited with 0.
- **Cause:** A primary reports a backup as behind only after 2 s without progress.
- **Fix:** The two remaining members must also reach the primary. The answer still rests on reports, so it misses a cut
  until a node suspects its peer.
- **Test:** `CombinedFaults.PrimaryIsNotOkToStopAfterAPutThatACutOffBackupMissed` failed before. The tester's case
  passes.
- **Cost:** The stop is also refused if the cut-off backup has missed nothing.
