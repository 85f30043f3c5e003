# DeleteObjects could destroy coroutines that were still waiting

- **Id:** a lead
- **Found by:** A tester, which is a model, named it as an untried lead.
- **How it showed:** Only by reading the code. No request is known to cause it: it needs an exception other than
  `S3Error`, such as a failed allocation.
- **Cause:** The first such exception left the loop that awaited the 64 tasks. That destroyed the others, into which the
  library's callbacks still pointed.
- **Fix:** `wait_for_all` rethrows only after every task has finished.
- **Test:** `TaskTest.WaitForAllRethrowsOnlyAfterEveryTaskHasFinished`.
- **Cost:** None.
