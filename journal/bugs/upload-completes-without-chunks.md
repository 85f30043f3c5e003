# An upload that was open at a loss completed without its chunks

- **Found by:** A model tester of the fixes to `check-chunks`. Release 0.5.0 has it too.
- **How it showed:** After `accept-loss` and a clean `check-chunks`, 5 of 11 multipart uploads completed with 200, and were unreadable. The health was `ok`.
- **Cause:** A completion checked only the part records, which are in other groups than their chunks. `check-chunks` scans only committed objects.
- **Fix:** If the client's map has a loss, a commit reads the upload's record. It then looks up each chunk in a group with a later loss, and fails if one is missing.
  Streams take the same path.
- **Cost:** One read for each commit of a chunked object, in a cluster that has ever had a loss or a rebuild.
- **Limit:** A commit that races with `accept-loss` can use the earlier map. `check-chunks` lists that object, if it starts after the commit.
- **Test:** `LostCommitTest.StreamWithLostChunksDoesNotCommit` and `UploadCompletesOnceItsLostPartIsUploadedAgain`.
