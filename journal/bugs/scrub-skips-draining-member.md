# `scrub --wait` succeeded although it skipped a draining member

- **Id:** t18-4
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** A member with a damaged body was being drained, and restarted during the scrub. The command printed
  "0 mismatches" and exited with 0.
- **Cause:** `describe_scrub` counted a skipped node only if it was in. A node that is out stays a member until its
  moves end.
- **Fix:** A skipped node also counts while it is a member of a group, so the command repeats the scrub or exits with 5.
- **Test:** `CommandTest.ScrubCountsARestartedOutNodeAsSkippedWhileItIsAMember`.
- **Cost:** None.
