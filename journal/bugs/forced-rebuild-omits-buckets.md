# A forced rebuild lost the buckets of late nodes

- **Found by:** A model tester of release 0.5.0, by reading the code. The manual stated the second case as a limit.
- **How it showed:** A bucket that only one group's nodes held stayed absent if they were still listing their buckets, or started after the rebuild.
- **Cause:** `--force` did not wait for a listing, and only the rebuild itself read the lists.
- **Fix:** It waits for each node that is in contact. The monitors remember which bucket ids a forced rebuild may have missed, and
  recover those, and their versioning, when an earlier disk boots.
- **Second attempt:** A model tester found two gaps in that. A deleted bucket kept the name of a late disk's bucket, and now loses it.
  An omitted node that was only paused never booted. The rebuilt map now lacks its boot, so the process stops and its service restarts it.
- **Cost:** That boot waits for the listing, for at most 60 s. A recovered bucket that the operator has deleted may return empty.
- **Limit:** A group whose newest copy is absent still serves older data after `--force`: nothing shows that the copy exists.
- **Test:** `OutdatedBackupTest.ForcedRebuildWaitsForANodeThatListsItsBuckets`, its `LateDisk` tests, and `Rebuild.NodesThatWerePausedDuringAForcedOneSupplyTheirBucket`.
