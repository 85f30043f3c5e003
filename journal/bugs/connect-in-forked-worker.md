# `connect()` could hang in a forked worker (client-9)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** About 1 worker in 100 hung, if another thread of the parent was connecting at the `fork()`.
- **Cause:** The child inherited a lock of OpenSSL that this thread held.
- **Fix:** The client holds a `ForkGuard` while it loads keys, signs, verifies, runs a TLS handshake or ends its thread,
  and `fork()` waits for those. The application's own use of OpenSSL is not covered.
- **Test:** `test_worker_connects_if_it_was_forked_while_its_parent_connected` in tests/cluster/test_library.py forks
  while such a lock is held.
- **Cost:** `fork()` can wait for a handshake step.
