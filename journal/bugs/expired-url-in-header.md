# An expired presigned URL worked with its signature in a header

- **Id:** access-1
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** The holder of a version 4 URL moved `X-Amz-Signature` into `Authorization`. GET, PUT and DELETE
  then worked for 15 minutes after the signing, whatever `X-Amz-Expires` said.
- **Cause:** Both forms sign the same text, and the header form never read `X-Amz-Expires`.
- **Fix:** A request with `Authorization` and any query parameter of version 4 is refused. Those parameters are signed,
  so the holder cannot remove them. The other conversions needed no change. A version 4 header cannot become a URL,
  because it did not sign those parameters, and its time is part of the signed text, whichever header carries it.
  Version 2 signs a number for a URL, and a date or an empty line for a header, and neither parses as the other. A
  form's policy is base64, which no other signed text is, since all have line breaks.
- **Test:** `tests/s3/test_signature_forms.py`. Its first test fails on 0.3.0; the others guard the conversions that
  were already refused.
- **Cost:** None.
