# A refused deploy rewrote files, and a respelling changed node ids

- **Id:** upgrade-14. Found by a tester (a model).
- **Symptom:** A port in `gateway_domains` was refused after 7 files had changed and a certificate was removed. `H11`
  for `h11`, or a trailing slash, gave a disk a new node id.
- **Cause:** Only the issuing of a certificate checked its names and the CA's key. Hosts and directories were compared
  as raw strings.
- **Fix:** Both checks precede the first write. Directories are compared in their normal form, and a host name that
  differs from a deployed one only in case is refused. The check for duplicate ports had the same mistake, and now
  ignores an address's case.
- **Test:** `test_certificate_that_cannot_be_issued_changes_no_file`, `test_respelled_host_is_refused` and
  `test_respelled_directory_keeps_its_id` in `tests/cluster/test_deploy.py`.
