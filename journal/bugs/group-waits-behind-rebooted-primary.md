# A group waited behind a rebooted primary although both backups could serve

- **Id:** leads-11
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** The primary had lost power, and its link to one backup was cut. No put succeeded in 45 s.
- **Cause:** The rebooted primary needed both backups' replies. It reached a majority, so the policy saw no reason to
  replace it.
- **Fix:** A primary that is still querying 2 s into its interval, and lacks a link to a member, yields to a member that
  has both links.
- **Test:** `FailureDetectionTest.APrimaryThatNeedsEveryReplyYieldsToAMemberThatReachesAll`.
- **Cost:** None.
