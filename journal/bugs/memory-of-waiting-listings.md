# Listings that waited for a group took unbounded gateway memory

- **Id:** stress-4
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With one group down, 1,500 listings of objects with 7 KB of metadata took 3.5 GiB.
- **Cause:** A scan holds each node's page until the last node answers. The gateway reserved memory only for the
  finished XML.
- **Fix:** Each page is charged to `gateway_buffer_bytes` when it arrives, in a share of its own for each bucket, for
  listings of objects and of uploads. Reserving the worst case in advance would have allowed only a few listings at once
  on 600 nodes.
- **Test:** `tests/s3/test_streaming.py::test_listings_that_wait_for_a_group_stay_within_the_budget`.
- **Cost:** A listing beyond the budget gets `SlowDown`.
