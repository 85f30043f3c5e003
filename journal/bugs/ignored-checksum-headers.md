# Forms and copies ignored checksum headers

- **Bug:** Promises S3 and S6. A tester (a model) found it by reading the code.
- **Symptom:** A form upload with a wrong `Content-MD5` or `x-amz-checksum-` header stored its file. CopyObject and
  UploadPartCopy with a wrong `x-amz-checksum-` value answered 200.
- **Cause:** Every operation accepts these headers, but these three did not read them.
- **Fix:** A copy compares the value with the checksum of the copied bytes. A form with such a header gets 501, because
  the header could describe the file or the whole form. Form fields were already verified.
- **Tests:** `test_form_ignores_no_digest` and `test_copy_verifies_its_checksum` in `tests/s3/test_strict_requests.py`.
- **Cost:** A program that sends such a header with a form must move it to a form field.
