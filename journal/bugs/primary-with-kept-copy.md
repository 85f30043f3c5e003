# A member with a kept copy became primary, and its group stayed down

- **Id:** t27-2
- **Found by:** A tester (a model), on real processes before the release of 0.4.0.
- **How it showed:** After a rebuild, or a later crash of one host, a group refused requests for the 60 s that it was watched,
  although two of its members were complete.
- **Cause:** The choice of a primary ignored kept copies. Such a primary refuses to overwrite its log, and never activates.
- **Fix:** A primary that is copying a log, and reports a kept copy, hands over. Such a member is the last choice after a
  failure, and never takes over from a running primary.
- **Test:** `KeptCopyTest.ItsMemberLosesThePrimaryRoleAndSucceedsNoFailedPrimary` failed before. The tester's two cases pass.
- **Cost:** None.
