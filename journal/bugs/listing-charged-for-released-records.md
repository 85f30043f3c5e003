# A listing was charged for records that it had released

- **Found by:** A tester, which is a model, by reading the unreleased [memory limit of listings](memory-of-waiting-listings.md).
- **How it showed:** A listing of 9,000 uploads under 1,000 common prefixes got `SlowDown`, although the records that it
  held at any time fit into the free part of `gateway_buffer_bytes`.
- **Cause:** The reservation grew by each node's page, and shrank only when the listing ended.
- **Fix:** The scan reports the size of its buffered records and of the result so far. Skipped records and discarded
  unconfirmed pages no longer count.
- **Test:** `tests/s3/test_streaming.py::test_listing_releases_the_memory_of_skipped_records`.
- **Cost:** None.
