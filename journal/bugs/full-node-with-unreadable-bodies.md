# A full node never repaired its unreadable bodies

- **Found by:** A tester (a model), on ext4, before the release of 0.4.0.
- **How it showed:** (1) After 3 s of read errors during a scrub, 94 of 134 intact bodies counted as missing, and 6 of 8 groups were
  still degraded 90 s later. (2) With one flipped bit in each file, deleting a third of the photos freed nothing on that node, and every
  put got `kNoSpace`.
- **Cause:** Recovery only fetched, and only into available space. (1) Nothing repeated the local read before the next scrub.
  (2) Each compaction pass copied the intact bodies, but the damaged one kept the segment. So the passes used up the reserve.
- **Fix:** A recovery pass without space reads the missing bodies again. If only unreadable bodies keep a segment, it fetches them
  into compaction's space. The pass that found them began with space for the whole segment, so at least the last such segment can be
  released. A pass without success is followed by a pause of 10 s, or ten times its duration.
- **Tests:** `FullNodes.BodiesArePresentAgainAfterBriefReadErrors` and `DeletesFreeSpaceBesideDamagedBodies`. Both fail without the reads.
- **Cost:** A full node reads each bad block again every 10 s or more, within the background budget.
