# `mc mv` deleted the source of a copy that had failed

- **Id:** s3-2
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With the destination's group down, `mc mv` exited with 0, and the object was in neither bucket.
- **Cause:** A copy that takes over 2 s answers 200, and its error comes as the body. mc decodes any such body as the
  copy's result, whatever its root element.
- **Fix:** Such an `Error` also has an element `LastModified` that holds the error's code. mc cannot decode that as a
  time and fails; the other clients ignore the element. Closing the connection instead would hide the code, which tells
  whether the write took effect, and a later 200 would bring back clients' read timeouts.
- **Test:** `tests/s3/test_moves.py::test_move_keeps_its_source_after_an_error_in_status_200` records the gateway's
  document, and a proxy returns it for CopyObject to all six clients, for UploadPartCopy to boto3, the AWS CLI, mc and
  rclone, and for CompleteMultipartUpload to those and s5cmd.
- **Cost:** mc reports the failure as a time that it cannot parse, and does not retry it.
