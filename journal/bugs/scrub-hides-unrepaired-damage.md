# A scrub reported 0 mismatches beside unrepaired damage (replication-11, leads-5)

- **Found by** testers, which are models, on release 0.3.0.
- **Symptom.** With recovery paused, the second scrub after a body was damaged said "0 mismatches" and exited
  with 0. So did one `scrub --wait` that repeated itself.
- **Cause.** A scrub skipped bodies that were already marked missing, and the command carried over only the
  repairs of an earlier attempt. Unrepaired mismatches did not change the exit code.
- **Fix.** A body that is still missing 30 s after the comparisons is an unrepaired mismatch. The command
  carries over unrepaired mismatches too, and exits with 1 if any remains. The metric still counts only new
  damage, so a long recovery raises no alert.
- **Tests.** `CheckedIndex.EveryScrubReportsABodyThatStaysMissing`,
  `test_scrub_fails_while_a_body_is_unrepaired`.
- **Cost.** A scrub during a long recovery takes up to 30 s more, and exits with 1.
