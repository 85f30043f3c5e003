# Forms ignored `x-amz-content-sha256`, and CreateMultipartUpload ignored digests

- **Bug:** Promises S3 and S6. A model found it by reading the code.
- **Symptom:** A form with a wrong `x-amz-content-sha256` field or header stored its file. An upload that was created with
  a checksum value or `Content-MD5` could be completed with other bytes.
- **Cause:** Every operation accepts these names, but these two did not read them.
- **Fix:** A form is read through `Payload`, which verifies the header against the whole body. The field is verified
  against the file. CreateMultipartUpload answers 501, except for the MD5 of its own empty body.
- **Tests:** `test_form_verifies_content_sha256` and `test_upload_creation_refuses_a_digest_of_the_object` in
  `tests/s3/test_strict_requests.py`.
- **Cost:** A program that sends the object's checksum at the creation must send it with the completion instead.
