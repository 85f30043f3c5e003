# Puts got `kNoSpace` after space was freed behind a cut link

- **Found by:** A tester (a model).
- **How it showed:** A full backup's link to the primary was cut, and space was freed. All 1,446 later puts failed, with the health `ok`.
- **Cause:** The primary used the last free space that it had heard from each member that is up, however old.
- **Fix:** A member whose heartbeats are missing counts as down here, if every other voter is reachable and has space. Without that
  condition, the primary could log a body that no backup can store.
- **Test:** `CombinedFaults.PutsResumeWhenABackupGetsSpaceBehindACutLink`. The tester's case passes.
- **Cost:** If that member is still full, the new objects have two copies, as they would if it were down.
