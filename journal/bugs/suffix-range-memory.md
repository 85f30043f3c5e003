# Suffix ranges held whole objects outside the gateway's budgets

- **Id:** s3-8
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** 300 slow readers of the last 300 kB of a 4 MiB object took 1,201 MiB, with a budget of 128 MiB.
- **Cause:** The library reads the whole body and returns a slice, which keeps it in memory. So it does for any range of
  a cached object. The gateway charged only the range.
- **Fix:** The gateway copies every partial body of an object that is not chunked.
- **Test:** `tests/s3/test_streaming.py::test_suffix_range_does_not_hold_the_whole_object`.
- **Cost:** One copy of each such range.
