# SIGHUP installed a certificate that the CA does not verify

- **Id:** upgrade-13 and access-12. Found by two testers (models).
- **Symptom:** After a reload with another deployment's certificate, no new client could connect, with the health `ok`.
- **Cause:** The reload checked only that the key matches the certificate.
- **Fix:** It also verifies the chain, the dates and the purpose against `tls_ca_file`, as a peer would, and otherwise
  keeps the previous keys.
- **Test:** `Tls.AReloadRefusesACertificateOfAnotherAuthority`.
