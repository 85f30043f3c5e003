# 416 for a range that the object had

- **Id:** s3-6, and the lead that a 416 lacks `ActualObjectSize`
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** While 10 and 1,000 bytes replaced each other, 7 to 10% of the reads of `bytes=500-` got 416 with
  `bytes */1000`.
- **Cause:** The range failed in one read, and the conditions and the size came from a second. `If-Range` also decided
  from one read and answered from another.
- **Fix:** The decision is checked on the version that the answer describes. If it does not hold, the request starts
  again, at most 100 times. The 416 now has `ActualObjectSize` and `RangeRequested`.
- **Test:** `tests/s3/test_concurrent_requests.py::test_range_is_evaluated_on_one_version` and
  `test_invalid_range_states_the_size`.
- **Cost:** Further reads, only during such a race.
