# A canceled io_uring request counted as a failed disk

Found by a model that reviewed the code.

- **How it showed:** In a unit test, `ECANCELED` reached the caller. For a write, that stops the server.
- **Cause:** Only the thread engine repeated interrupted calls.
- **Fix:** A request that ends with `ECANCELED` or `EINTR` is repeated after 1 ms.
- **Test:** `UringEngineTest.CanceledRequestIsRepeated`.
