# A replacement cut off the download of an unchunked object

- **Id:** K45
- **Found by:** The project's earlier work, by models, had recorded it as a limit.
- **How it showed:** While `gateway_buffer_bytes` was used up, a download of up to 4 MiB ended early as soon as its
  object was replaced.
- **Cause:** Without memory for the body, the gateway read 64 KiB ranges from the nodes, which keep no replaced body.
- **Fix:** It writes the body to a spool file and sends it from there, with a checksum for each block. A download that
  finds no memory even for that waits before its header is sent, and reads the object again. Spool files now have their
  own work queue; they shared that of the library's checksums.
- **Test:** `tests/s3/test_streaming.py::test_slow_photo_viewers_beyond_the_budget_get_one_version` and
  `test_download_waits_for_memory_without_a_spool_directory`.
- **Cost:** Up to 4 MiB in `gateway_spool_directory` and one descriptor for each download beyond the budget. Without a
  usable directory, such downloads wait, and get `SlowDown` after `gateway_transfer_timeout_ms`. Their speed was not
  measured.
