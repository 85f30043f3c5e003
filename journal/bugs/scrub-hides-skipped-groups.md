# `scrub --wait` exited with 0 although it skipped a group (leads-6)

- **Found by** a tester, which is a model, on release 0.3.0.
- **Symptom.** One group was inactive, and the command reported no skipped group.
- **Cause.** The monitors subtract the nodes' counts, and a group whose primary moved was counted twice. Three
  related faults: a periodic scrub replaced the report of a requested one, a comparison without a down member
  counted as complete, and a skipped node did not change the exit code.
- **Fix.** Only the node that was a group's primary in the epoch that started the scrub counts it. Periodic
  scrubs are not reported. A group counts only if every member that is not retired was scanned. A skipped node
  gives exit code 5, and an incomplete scrub does not print "0 mismatches".
- **Tests.** `CheckedIndex.ScrubOfALaterPrimaryDoesNotCountTheGroupAgain`,
  `CheckedIndex.ScrubCountsAGroupWithADownMemberAsSkipped`, `test_scrub_that_skips_a_node_fails`.
- **Cost.** While a node is down, the command scrubs three times. Nodes that still run an earlier release can
  count a group twice.
