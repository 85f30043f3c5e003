# A frozen client reported missing parts of an ended upload

- **Bug:** A tester (a model) found it in `list_parts` by reading the code. Its test showed it in `complete_upload` too.
- **Symptom:** A client was frozen during the call, while the upload ended and was reclaimed. The listing then succeeded
  without the parts, and the completion failed with `kInvalidArgument`. Both should report `kNotFound`.
- **Cause:** The upload record was read only before the scan of the parts.
- **Fix:** It is read again after a listing's scan, and before a completion refuses its part list.
- **Test:** `MultipartTest.FrozenClientReportsNoMissingPartOfAnEndedUpload`.
- **Cost:** One more read for each page of parts, and so for each CompleteMultipartUpload.
