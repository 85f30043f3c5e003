# The status server cut off a response after 10 s (K54)

- **Found by:** a model, in a run of `make test` at 0.3.0.
- **How it showed:** `StatusServerTest.SendsAPageThatExceedsTheSocketBuffer` failed under ASan after 11.7 s.
- **Cause:** `HttpServer` closed every connection 10 s after accepting it. The time to render a page and to send it
  counted, so only the first socket buffer of a slow page arrived.
- **Fix:** Each `send` that makes progress restarts the timeout. A request must still arrive whole within 10 s, and the
  65th connection still closes the oldest.
- **Test:** `HttpServer.ResponseOutlastsTheTimeoutWhileItMakesProgress`. Without the fix it received 591,420 of over 33
  million bytes.
- **Cost:** None.
