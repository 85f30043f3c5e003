# A version 2 URL for one version read the current object

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The holder wrote `&versionId=` as `%26versionId%3D`, which moved it into the preceding override's value.
- **Cause:** Version 2 signs decoded values. The gateway refused only `&response-` in a value, and `versionId` was added later.
- **Fix:** A signed value may not contain `&` and the name of any parameter of its route, and a signed name neither `&` nor `=`. That
  follows the routes, and also applies to a signature in a header. A file name such as `R&D.jpg` still works.
- **No fix exists for the reverse:** If a user makes the signer sign an override that ends in `&versionId=ID`, the split URL is byte for
  byte one that boto3 makes for that version. The manual advises version 4 there.
- **Test:** `test_version_2_signature_for_one_version_reads_no_other` in tests/s3/test_unsigned_fields.py.
