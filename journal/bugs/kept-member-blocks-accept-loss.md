# A rebuild made a kept copy a member, and `accept-loss` refused

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** After a forced rebuild from a backup before a loss, a group never activated. The only advice was to erase the kept copy.
- **Cause:** Such a member answers the peering query, but stores no entry. A group counted as lost only while it was querying.
- **Fix:** A member with a kept copy counts as damaged, and a group that is activating with one can be lost.
- **Test:** `Rebuild.GroupWithAKeptMemberContinuesAfterAnAcceptedLoss`.
