# SIGHUP installed an expired HTTPS certificate

- **Bug:** Promise A8. A tester (a model) found it on the real programs.
- **Symptom:** A gateway replaced its valid certificate by one that was expired or not yet valid, and clients then refused it.
- **Cause:** The reload checked only that the key matched.
- **Fix:** It also checks the certificate's validity period.
- **Test:** `test_sighup_reloads_the_https_certificate`.
- **Cost:** None.
