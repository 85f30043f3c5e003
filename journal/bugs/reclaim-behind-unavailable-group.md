# Chunks in an unavailable group delayed all other reclamation (a lead beside core-7)

- **Found by:** a tester (a model), by reading.
- **How it showed:** In the simulator, with the deletes of one group in eight dropped, 147 chunks of other groups were
  still stored after 80 s.
- **Cause:** Each task with a chunk in that group waited for a timeout, and then ended the pass.
- **Fix:** A pass remembers the groups in which a delete has failed, and skips the tasks that need them. It ends at the
  third such group.
- **Test:** `UploadIndexTest.ChunksInAnUnavailableGroupDelayNoOtherReclaim`.
- **Cost:** A pass can take three timeouts instead of one.
