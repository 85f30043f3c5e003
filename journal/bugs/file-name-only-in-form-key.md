# A form expanded `${filename}` only in its key

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A form with that variable in a metadata field or in `Content-Disposition` stored the literal text. S3 expands it in
  every field.
- **Cause:** `expand_fields` skipped the other fields.
- **Fix:** Every field is expanded before the policy is checked. That happens before authentication, so the expansions may add 32 KiB at most.
- **Test:** `test_form_expands_the_file_name_in_every_field`.
