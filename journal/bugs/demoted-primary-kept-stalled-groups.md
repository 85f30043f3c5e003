# A demoted primary kept the groups whose writes did not commit

Found by a tester (a model).

- **How it showed:** A node's link dropped its outgoing large packets. It was demoted, but puts to its groups timed out for over a minute.
- **Cause:** A slow primary yields only to a backup that has caught up, and neither could receive its last entry.
- **Fix:** After 3 s without a commit, it yields to any fitter member with space, as one that cannot activate does.
- **Test:** `FaultyNode.ImpairedPrimaryWhoseEntriesDoNotCommitIsReplaced` failed before.
- **First attempt:** It ignored the space. A second tester (a model) showed that a full successor cannot activate, which stopped reads too
  (`FaultyNode.SlowPrimaryWhoseBackupsAreFullKeepsServingReads`).
- **Cost:** None.
