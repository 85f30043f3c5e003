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

## A close behind pipelined requests

- **How it showed:** Behind more pipelined requests than the receive window holds, a put replaced a later one, over HTTP too.
  The FIN is still on the client's host, so neither `POLLRDHUP` nor `TCP_INFO` can see it.
- **Failed attempt:** The check counted 32 KiB of unread input as a close. That fixed the test's case, but refused the valid
  requests of `test_pipelined_puts_are_all_stored`. An abandoned put also still won if it and the next had 300 KB each, at
  100 KB/s: when its body ended, the rest was in transit, and not in the gateway's socket. Without the second put, it was
  refused. Up to that moment, the gateway has received the same bytes as from a client that is still connected.
- **Rejected:** Refusing every write with a byte behind it is simplest, and breaks all pipelining of writes. Reading
  until the input ends at the end of a request needs a second parser, and proves nothing: a full window can end there too.
- **Fix:** If any byte follows a write, the gateway reads on until none has arrived for 250 ms, which exceeds TCP's
  minimum retransmission timeout. That opens the window, and the close arrives. Beyond 256 KiB it refuses the write. Each
  later attempt is cancelled if over 16 KiB have arrived since, because a stall may have filled the window again.
- **Cost:** One more `recv` for each write, and 250 ms for a write behind which new requests have arrived.
- **Limit:** A link that delivers nothing for 250 ms still delays the close, as it would without pipelining.
- **Test:** `tests/s3/test_abandoned_writes.py::test_no_write_commits_after_a_close_behind_pipelined_requests`.
