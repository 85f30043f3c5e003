# CopyObject's `LastModified` got 304 after a replacement

- **Id:** s3-7 (history-3, workload-4)
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** A copy's commit ended in the second after its stored time, and a put replaced it in that second.
  `If-Modified-Since` with the copy's reported time got 304.
- **Cause:** The gateway reported its own clock after the commit.
- **Fix:** It looks the object up, and reports the stored time if the version is the copy's. Otherwise it omits the
  element. A time in the write's reply would not have sufficed: the reply to a repeated attempt comes from the request
  table, which has none.
- **Test:** `tests/s3/test_concurrent_requests.py::test_copy_reports_the_stored_time`.
- **Cost:** One lookup for each CopyObject. A copy that is replaced at once has no `LastModified`.
