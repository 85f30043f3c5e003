# `picket deploy` kept a certificate for a host's old address

- **Id:** none
- **Found by:** A model, before the release of 0.4.0.
- **How it showed:** After a host's `address` changed, its certificate still had the old name, so HTTPS clients could
  not verify a gateway at the new one.
- **Cause:** Only a change of `gateway_domains` made a certificate due.
- **Fix:** A generated certificate that is not valid for the address is issued again. The check reads the certificate,
  so it covers those of earlier releases. It leaves an operator's own certificate alone.
- **Test:** `tests/cluster/test_deploy.py::test_certificate_follows_the_address_of_its_host`.
- **Cost:** None.
