# Promotions overflowed the journals of backups (K59)

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Both backups were on shared full disks. After about 2,000 removals of newest versions, each of which promoted a row of 7
  KB, every delete got 500.
- **Cause:** A primary refused a marker, a promotion or an event only if its own journal was short.
- **Fix:** Peer messages carry the sender's [space level](../full-disks.md#space-levels). The primary also refuses them if no quorum is below that level.
- **Test:** `ResourceBounds.PromotionIsRefusedWhileTheBackupsJournalsAreShort` was an expected failure.
- **Cost:** None. A single short backup refuses nothing, and may fall behind.
