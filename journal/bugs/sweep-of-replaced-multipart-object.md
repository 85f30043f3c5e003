# A replaced multipart object lost its chunks before the 41 s (client-1)

- **Found by:** five testers (models), on the programs of 0.3.0.
- **How it showed:** Downloads of a multipart object that was replaced within about 90 s of its completion were cut off
  after 1 to 30 s.
- **Cause:** The wait of the completion's sweep record counted from the end of the upload. When it was over, the sweep
  found no manifest, and deleted every chunk.
- **Fix:** A sweep notes at the start of its wait whether the manifest is current. If it was, and no longer is, the wait
  starts again. The replacement's reclaim record deletes the chunks on time.
- **Test:** `ReclaimTest.ReaderOutlivesTheReplacementOfANewMultipartObject`.
- **Cost:** The reclaimer reads the manifest once more for each sweep record.
