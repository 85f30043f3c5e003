# A writer committed an object without the bytes of a failed write (client-10)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** A `write()` before the previous one's callback failed, and `commit()` then stored the object
  without its bytes.
- **Cause:** `ChunkWriter::check_idle` reported the failure without recording it.
- **Fix:** A refused call fails the writer, unless its commit has begun.
- **Test:** `LargeObjectTest.CommitFailsAfterAnOverlappingWrite`.
- **Cost:** None.
