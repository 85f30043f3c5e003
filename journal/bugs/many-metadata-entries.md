# boto3 and the AWS CLI could not read an object with about 90 metadata entries

- **Id:** tools-8
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** The upload succeeded. Reads failed, and `aws s3 cp s3://... -` wrote nothing and exited with 0.
- **Cause:** Python's `http.client` rejects a response with more than 99 headers.
- **Fix:** Those two clients, by `User-Agent`, get as many entries as fit (81 to 86), and the number of the others in
  `x-amz-missing-meta`. Their UploadPartCopy of such an object gets `MetadataTooLarge`, because `aws s3 mv` would
  otherwise drop the other entries. A lower limit would have broken the other clients' uploads, and left stored objects
  unreadable.
- **Test:** `tests/s3/test_operator_tools.py::test_python_clients_read_an_object_with_many_metadata_entries`.
- **Cost:** Those clients cannot see the further entries. That includes a few that used to fit, because room is left for
  optional headers.
