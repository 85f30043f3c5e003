# An HTTPS download was cut off above the minimum rate

- **Id:** s3-10
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** A client that read 96 KiB in each `gateway_transfer_timeout_ms` was disconnected.
- **Cause:** Bytes counted as progress when they entered the 129 KiB TLS buffer, and flushing it counted none.
- **Fix:** Progress is the bytes that the socket takes, as without TLS.
- **Test:** `tests/s3/test_https_connections.py::test_download_above_the_minimum_rate_is_not_cut_off`.
- **Cost:** None.
