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
  `KnownIssueScrubReportsARepairAfterItsPrimaryRestarts`, an expected failure, shows the missing repair. No fix was built. After the
  restart, the replicas agree and no server remembers the mismatch, so the requester cannot tell it from an intact group. The primary would have to
  replicate the reply, or repair only after the requester has confirmed it. Both change the protocol, and the second lets a lost message
  prevent a repair for the sake of a counter.
- **Cost.** After a rebuild, `scrub --wait` scrubs the cluster a second time.
