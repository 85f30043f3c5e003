# A scrub reported moving fragments as damage

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** During a move of fragments that outlasted it by 30 s, `scrub --wait` exited with 1 and reported 89 unrepaired
  mismatches.
- **Cause:** The scrubber counted every fragment row without bytes, also one whose fragment had yet to arrive.
- **Fix:** A row that has never had a location does not count while a former holder of its table is up. That node's own scrub verifies the fragment.
  If the scrub has found damage in the table, every row counts as before. Reporting the holder as skipped was rejected, because the command would still fail.
- **Cost:** A scrub during a move still waits 30 s for the fragments, and then reads the table's missing rows once.
- **Tests:** `DamageStatus.ScrubCountsNoMovingFragmentAsDamage` and `ScrubReportsDamageAtTheSourceOfAMove`.
