# Ordinary commands of mc and rclone, and `?download`, got 501

- **Id:** K46
- **Found by:** A model that tried release 0.2.0 as an operator would.
- **How it showed:** `mc mirror -a`, `mc ilm`, `rclone copy -M` of reduced-redundancy objects, and a public URL with
  `?download` failed.
- **Cause:** mc adds the MinIO parameters `metadata` and `withUpdatedAt`. rclone sends its source's storage class. Every
  word without a value counted as a subresource.
- **Fix:** The two parameters are accepted, as are the storage classes that need no restore, which are stored as
  `STANDARD`. An unknown word is ignored in an unsigned read; an SDK signs its calls, and still gets 501 for a
  subresource that the gateway does not know. `mc anonymous set download` keeps its `MalformedPolicy`: its policy allows
  anonymous listings, which would be a new feature.
- **Test:** `tests/s3/test_operator_tools.py`, and
  `tests/s3/test_cdn_requests.py::test_public_url_may_have_a_parameter_without_a_value`.
- **Cost:** None.
