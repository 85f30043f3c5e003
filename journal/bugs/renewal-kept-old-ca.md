# The documented renewal did not extend the CA

- **Id:** upgrade-12. Found by a tester (a model).
- **Symptom:** After every host's certificate was renewed, the status still warned of an expiry in 119 hours.
- **Cause:** The CA's certificate also lasts 10 years, and was created only once.
- **Fix:** A `picket deploy` that issues a certificate signs a self-signed CA again if it has fewer than 5 years left.
  The key, the name and the serial number stay, so the old and the new file verify the same certificates. A new serial
  number does not work: the CA's authority key identifier includes the old one.
- **Test:** `test_renewal_extends_the_authority` in `tests/cluster/test_deploy.py`.
