# A scrub's repair was missing from its counts (K32)

- **Found by:** A model that reviewed [an earlier fix](scrub-counts-requested-rebuild.md).
- **How it showed:** A later primary found a wrong index, its reply to the scrubbing node was lost, and it restarted. The scrub then reported no mismatch,
  and counted the group as verified, although the wrong index could have hidden bodies.
- **Cause:** Only that primary's memory had the result.
- **Fix:** The repaired replica remembers the interval of its repair, and reports it with each scan. The scrubbing node counts those after its scrub's start,
  and counts the group as skipped. The earlier entry had overlooked that the repaired replica knows.
- **Limit:** If the repaired node restarts too, or runs release 0.5.0, the count is lost. A node that restarts makes the scrub report a skipped node.
- **Test:** `CheckedIndex.ScrubReportsARepairAfterItsPrimaryRestarts`.
