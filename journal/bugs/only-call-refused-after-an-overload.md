# An idle client refused a put after an overload

- **Found by:** a model, in one of 3,000 random seeds. That seed was not replayed with the fix.
- **How it showed:** All calls of an overload had ended. The next put failed at once with `kOverloaded`, because "1 requests of this client wait".
- **Cause:** A client remembers an overload for 2 s. Meanwhile it did not retry a request that a node refused, even its only one.
- **Fix:** A client with one request in progress is not overloaded.
- **Cost:** The last call of an overload can wait for its timeout.
- **Test:** `OverloadedNodeTest.OnlyCallAfterAnOverloadIsRetried`.
