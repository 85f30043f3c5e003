# After a forced rebuild, `node lost` did nothing

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A disk that was newer than the backup was declared lost, returned, and died. The second `node lost` exited with 0, and the groups kept waiting.
- **Cause:** The first declaration issued the incarnation that the absent disk already had, so the node counted as lost while it ran.
- **Fix:** A new incarnation is at least the epoch divided by 2^20, so each rebuild skips 4,096 or more, also for nodes that its map lacks.
  A boot clears the declaration. After a rebuild, a replaced disk's incarnation has seven digits.
- **Test:** `OutdatedBackupTest.NoIncarnationIsIssuedTwice`.
