# A copy in place restored replaced metadata

- **Id:** s3-5
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** A copy of a key to itself ran beside a put of the same bytes with other metadata. Both succeeded,
  and the old metadata remained.
- **Cause:** The copy was conditional on the source's ETag, which was resolved to the version that was current at the
  commit.
- **Fix:** It is conditional on the version that it read.
- **Test:** `tests/s3/test_concurrent_requests.py::test_copy_in_place_keeps_the_metadata_of_a_concurrent_put`.
- **Cost:** Without `If-Match`, a copy in place that another write overtakes now always gets 409. It got 412 or 404 if
  the ETag differed or the object was deleted.
