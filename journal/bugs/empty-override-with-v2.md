# A version 2 URL with an empty `response-` override got 403

- **Found by:** A lead from a review by a model, reproduced with boto3. Promise S2.
- **How it showed:** A URL presigned with `ResponseCacheControl=""` was refused.
- **Cause:** botocore signs `response-cache-control=`. The gateway left out the `=` of every empty value.
- **Fix:** It accepts both forms for an override. They have the same meaning.
- **Test:** `test_version_2_url_can_have_an_empty_override` in tests/s3/test_strict_requests.py.
- **Cost:** One more HMAC for a wrong version 2 signature of an object.
