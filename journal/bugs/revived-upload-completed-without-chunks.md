# A loss revived an aborted upload, which then completed without its chunks

- **Found by:** A model tester, on real processes, in 8 of 8 uploads.
- **How it showed:** An upload's abort or expiry was among the lost writes, but its chunks in other groups had been reclaimed. A client resumed it, the completion got 200, and every GET got 503.
- **Cause:** [The earlier fix](upload-completes-without-chunks.md) looked up only the chunks whose own group had a loss.
- **Fix:** If the group of the upload's record has had a loss since the upload began, the commit looks up every chunk.
- **Cost:** One read for each chunk of such an upload.
- **Tests:** `LostAbortTest`, with the weakened rule `commit_trusts_revived_upload`.
