# A put that was abandoned over HTTPS overwrote a later put

- **Id:** s3-3
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** An asyncio client closed its connection to a paused gateway. After the pause, its put replaced one
  that another gateway had acknowledged 3 s later.
- **Cause:** The client sent close_notify and delayed its FIN. The check before a commit polled only for the FIN.
- **Fix:** The check also decrypts the input that has arrived, through up to 64 KiB of pipelined requests, which it
  keeps for the next reads. close_notify or a TLS error counts as a close.
- **Test:** `tests/s3/test_https_connections.py::test_no_put_commits_after_close_notify_without_fin`.
- **Cost:** One more system call for each attempt to commit over HTTPS.
- **Still open:** A close behind more pipelined requests than the receive window holds, over HTTP too. The put then replaces a
  later one, which `test_no_put_commits_after_a_close_behind_pipelined_requests` in tests/s3/test_abandoned_writes.py shows.
  The FIN is still on the client's host, so neither `POLLRDHUP` nor `TCP_INFO` can see it.
- **Failed attempt:** The check counted 32 KiB of unread input as a close. That fixed the test's case, but refused the valid
  requests of `test_pipelined_puts_are_all_stored`. An abandoned put also still won if it and the next had 300 KB each, at
  100 KB/s: when its body ended, the rest was in transit, and not in the gateway's socket. Without the second put, it was
  refused. Up to that moment, the gateway has received the same bytes as from a client that is still connected.
