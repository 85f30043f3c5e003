# A retried monitor command was applied twice

- **Found by:** A tester (a model), on real processes.
- **How it showed:** A client's connections were down for 1.6 s, in which others made 8,192 commands. Its
  `create_bucket` then recreated a bucket that another client had deleted.
- **Cause:** The monitors keep 8,192 replies, and took a command without one for new.
- **Fix:** The fencing token comes with the id of the last committed command, which every later attempt repeats. Replies
  are removed oldest first, so once that one is gone from a full table, the outcome is unknown.
- **Test:** `LateCommandTest.IsNotExecutedAgainAfterItsReplyWasRemoved` failed before. The tester's two cases pass.
- **Cost:** One field in each direction, which older builds ignore. A command ends unknown if 8,192 others pass it, even
  if it was never executed.
- **Still open:** Libraries before 0.4.0 send nothing that dates a command, so a retry looks like a first attempt.
  `LateCommandTest.KnownIssueExecutesARetry*` shows it.
