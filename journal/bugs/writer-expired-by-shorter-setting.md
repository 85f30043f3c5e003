# An active writer was discarded if only the nodes had a lower expiry (t8-7)

- **Found by:** a tester (a model), on the programs of 0.4.0.
- **How it showed:** With `client_stream_expiry_ms=20000` on the nodes only, a `picket put` that called `write` every
  10 s failed with "the upload was discarded".
- **Cause:** The writer renewed its reservation after a sixteenth of its own value of that setting, which was 56 s.
- **Fix:** A `write` renews the reservation if 1 s has passed since the last chunk or renewal.
- **Test:** `LargeObjectTest.SlowWriterCommitsIfTheNodesHaveAShorterStreamExpiry`.
- **Cost:** Up to one small write a second, instead of one a minute, for a writer that gets less than a chunk a second.
