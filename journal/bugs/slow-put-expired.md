# A slow put was discarded as abandoned (leads-12)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** A PutObject at about 3 KB/s, which the gateway allows, got 503 after 22 minutes.
- **Cause:** Only a whole chunk renewed the writer's reservation, which is the reclaimer's sign of progress.
- **Fix:** `write()` renews the reservation if a sixteenth of `client_stream_expiry_ms` has passed since the last chunk
  or renewal. The gateway, which collects whole chunks itself, makes empty writes while a slow upload gets bytes.
- **Test:** `LargeObjectTest.WriterThatNeedsLongerThanTheStreamExpiryForAChunkCommits`, and tests/s3/test_slow_put.py.
- **Cost:** One small write a minute for such a writer.
