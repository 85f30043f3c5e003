# Open: a form expands `${filename}` only in its key

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** A form with that variable in a metadata field or in `Content-Disposition` stored the literal text. S3 expands it in
  every field.
- **Cause:** `expand_fields` skips the other fields.
- **Possible fix, not tried:** Expand every field but the policy and the signature, with a bound on the total size.
- **Expected failure:** `test_form_expands_the_file_name_in_every_field`.
