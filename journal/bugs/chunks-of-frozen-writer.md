# A writer that crashed after a long freeze left chunks

- **Found by:** A tester (a model), before the release of 0.4.0.
- **How it showed:** The host of `picket put` was frozen with its clock until its upload had been reclaimed. It resumed, sent
  more chunks, and was killed before its commit. Those 40 MiB were never deleted. No acknowledged data was affected.
- **Cause:** `ChunkWriter` measured its 40 s lease on its own clock alone. The nodes refused its first deadlines after the freeze,
  but their replies had new clock samples, which made the same lease valid again.
- **Fix:** The client counts *clock jumps*: the first sample of a node's process, and a sample that has gained over 2 s on the
  client's clock. If a chunk's or reservation's primary has had one since the lease began, the writer first reads the upload record again
  (`WriteLease`). The writer's lease is 2 s shorter to allow for the rest. An earlier attempt, a read after every 16th chunk, only bounded the leak.
- **Test:** `UploadIndexTest.WriterThatCrashesAfterAFreezeLeavesNothing`.
- **Cost:** A client's first chunks for each node wait for one more small read.
- **Limit:** The writer sees a freeze only on the clock of the chunk's primary. If that clock missed the same time, only the
  failed writer's sweep record frees the late chunks, as before.
