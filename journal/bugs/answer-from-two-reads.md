# `GET ?versionId=null` answered 404 for a version that always existed

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With versioning suspended and a key that was alternately put and deleted, 8 to 15% of the reads got `NoSuchVersion`.
- **Cause:** The first read found a marker. A second read, which tells a marker from an absent version, found an object, and that counted as absent.
  Copy sources, tagging, `x-amz-delete-marker` and a delete with `If-Match` combined two reads in the same way.
- **Fix:** The second read decides alone. If it finds an object, the call starts again, up to 100 times. If it fails, the
  answer is 503, where it used to be 404 without the marker's header.
- **Test:** `test_answer_describes_one_state_of_the_key` in tests/s3/test_null_version.py.
