# The documented replacement of the CA broke running applications

- **Id:** leads-14. Found by a tester (a model).
- **Symptom:** A running `picket put` failed with "certificate verify failed" at its next connection.
- **Cause:** An application read `tls_ca_file` only when it created its client.
- **Fix:** If the loaded CAs do not verify a server, the transport verifies it against the file's current content. The
  manual now lists the steps, in `secrets/ca.pem`, which `picket deploy` does not overwrite.
- **Test:** `Tls.ARunningClientAcceptsAnAuthorityThatIsAddedToItsFile`.
- **Cost:** Until it restarts, such an application reads the file in each handshake.
