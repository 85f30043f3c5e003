# One unreadable index sector stopped service for 10 minutes

Found by a tester (a model), before release 0.4.0.

- **How it showed:** A node restarted after a scrub had met the sector. Another member was down, so every read failed.
- **Cause:** The start verified the index until its deadline, although no peer could have replaced it.
- **Fix:** After six consecutive rounds of queries that permit no skip, the node starts with its index, if that opens.
- **Tests:** `GuardedStartTest.StopsExpectingCopiesFromAbsentPeers`.
- **Cost:** That start takes about 7 s. The node exits again if its reads keep hitting the sector.
