# A member that was far behind became primary, and its groups waited for its snapshot

- **Id:** t27-8
- **Found by:** A tester (a model), on real processes before the release of 0.4.0.
- **How it showed:** A node was catching up over a link of 1 Mbit/s when the monitor leader and a primary crashed. 60 s after
  their return, two of three groups still refused requests, although two of their members were complete.
- **Cause:** A new leader knows no positions, so it chose the preferred primary. No rule replaced one that was copying the log.
- **Fix:** After 2 s, such a primary hands over to the member that has reported the newest log, if that reaches both others and
  is not impaired. The log's version grows with each such handover, so the role cannot alternate.
- **Test:** `MembershipTest.APrimaryThatCopiesTheLogForLongHandsOverToTheNewestMember` failed before. The tester's case
  passed in two of two runs.
- **Cost:** The copy starts again, once. If only slow members, or those in maintenance, have the newest log, the group still waits.
  The weakened rule `wait_for_failed_source` turns this handover off too, because it would end the same wait.
