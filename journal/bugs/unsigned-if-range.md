# A URL for one range or part returned the whole object

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An unsigned `If-Range` that did not match gave 200 with every byte.
- **Cause:** It did not have to be signed, and it dropped `partNumber` together with the range.
- **Fix:** Beside a signed `Range`, it must be signed, as in S3. It never applies to `partNumber`.
- **Test:** `test_unsigned_header_is_treated_as_documented` and `test_request_for_one_part_reads_no_other` in
  tests/s3/test_unsigned_fields.py.
