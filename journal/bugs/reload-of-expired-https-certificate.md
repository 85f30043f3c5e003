# SIGHUP installed an expired HTTPS certificate

- **Bug:** Promise A8. A tester (a model) found it on the real programs.
- **Symptom:** A gateway replaced its valid certificate by one that was expired or not yet valid, and clients then refused it.
- **Cause:** The reload checked only that the key matched.
- **Fix:** It also checks the certificate's validity period.
- **Test:** `test_sighup_reloads_the_https_certificate`.
- **Cost:** None.

The same tester noted that the log then claimed to keep all previous keys, although the credential had been applied. It now
says which were kept, and the same test checks that.
