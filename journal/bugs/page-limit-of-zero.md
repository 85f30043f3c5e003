# `max-parts=0` and `max-uploads=0` were refused

- **Found by:** A lead from a review by a model, reproduced with boto3.
- **How it showed:** ListParts answered `InvalidArgument`, although `max-keys=0` gets an empty page.
- **Cause:** Both listings passed the limit to the client library, whose minimum is 1.
- **Fix:** They read one entry, so that an absent bucket or upload is still reported, and answer with an empty page.
- **Test:** `test_page_limit_of_zero_returns_no_uploads_or_parts` in tests/s3/test_boto3.py.
- **Cost:** None.
