# A presigned HEAD URL revealed the whole object

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The holder added `x-picket-replication`, `x-picket-sha256` and a range of one byte, and looked each digest up.
- **Cause:** Only `x-amz-` headers had to be signed, and replication added headers with another prefix.
- **Fix:** auth/unsigned_headers.cc decides on every unsigned header in one place. Replication's `x-picket-` headers must be signed, so version 2 cannot
  carry them. docs/s3-signatures.md lists every header and parameter, and a test fails if the source reads one that the page lacks.
  Going through the list found three more: an unsigned ETag condition overrode a signed date, an unsigned `If-Match` on a URL for a write
  confirmed a guessed ETag, and an unsigned `STREAMING-` mode let a body be shorter than its signed length.
- **Considered:** Dropping every unlisted unsigned header after authentication. It needs the same list on the read path, and a client
  would not learn that its header was ignored.
- **Test:** tests/s3/test_unsigned_fields.py.
