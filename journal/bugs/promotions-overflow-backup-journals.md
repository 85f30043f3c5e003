# Open: promotions overflow the journals of backups

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Both backups were on shared full disks. After about 2,000 removals of newest versions, each of which promoted a row of 7
  KB, every delete got 500.
- **Cause:** A primary refuses a marker or a promotion only if its own journal is short.
- **Possible fix, not tried:** Send that flag to the peers, beside the available bytes.
- **Expected failure:** `ResourceBounds.KnownIssuePromotionIsRefusedWhileTheBackupsJournalsAreShort` shows the cause.
