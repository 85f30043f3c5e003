# GetObjectAttributes failed with signature version 2

- **Id:** an observation beside the tools finds
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** boto3 got `SignatureDoesNotMatch`.
- **Cause:** The gateway expected the subresource `attributes` in the signed text, and botocore does not sign it.
- **Fix:** It is unsigned. The call also needs `x-amz-object-attributes`, which is signed, so the holder of a URL for
  GetObject cannot make it.
- **Test:** `tests/s3/test_signature_forms.py::test_v2_signature_of_object_attributes`.
- **Cost:** None.
