# A scrub counted a requested rebuild as a repair (K17)

- **Found by** a model that reviewed the code.
- **Symptom.** A scrub reported a wrong index as repaired while its snapshot had not arrived.
- **Cause.** The primary counted the repair when it logged its verdict.
- **Fix.** The scrub repeats the comparison, after 1, 2, 4 s and so on, for up to 60 s, and counts a repair only
  when a comparison of all members confirms it. A group with a rebuilt replica counts as skipped, because the
  wrong index may have hidden bodies; the command then repeats the scrub. A primary keeps a reply with a
  mismatch, and sends it again if the request is retried. A retry also goes to the earlier primaries that got the request. If that reply is lost and
  its primary restarts, or the new primary answers first, a completed repair can be missing from both counts; damage that remains is still found.
- **Tests.** `CheckedIndex.ScrubCountsNoUnfinishedRebuildAsRepaired`,
  `ScrubThatRebuildsAReplicaCountsItsGroupAsSkipped` and `ScrubReportsTheRepairOfALaterPrimaryWhoseReplyIsLost`.
  `ScrubReportsARepairAfterASecondPrimaryChange` failed while only the current primary got the retry.
  The count that was lost with a restart has [its own fix](scrub-repair-lost-with-its-primary.md).
- **Cost.** After a rebuild, `scrub --wait` scrubs the cluster a second time.
