# A member that was far behind became primary, and its groups waited for its snapshot

- **Id:** t27-8
- **Found by:** A tester (a model), on real processes before the release of 0.4.0.
- **How it showed:** A node was catching up over a link of 1 Mbit/s when the monitor leader and a primary crashed. 60 s after
  their return, two of three groups still refused requests, although two of their members were complete.
- **Cause:** A new leader knows no positions, so it chose the preferred primary. No rule replaced one that was copying the log.
- **Fix:** After 2 s, such a primary hands over to a member that has reported a newer log, if that reaches both others and
  is not impaired. The log's version grows with each such handover, so the role cannot alternate.
- **Test:** `MembershipTest.APrimaryThatCopiesTheLogForLongHandsOverToTheNewestMember` failed before. The tester's case
  passed in two of two runs.
- **Cost:** The copy starts again. If both other members are slow or in maintenance, the group still waits.
  The weakened rule `wait_for_failed_source` turns this handover off too, because it would end the same wait.
- **First version:** It required the newest log, so it failed if a member in maintenance had that (t30-4, found by another model).
  The test's second half failed with it.
