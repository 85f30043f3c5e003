# Reads of large bodies queued on one node's link

- **Found by:** A model, in the simulator, while it traced an overload of photos.
- **How it showed:** With one node's link at half of the others' rate, its reads had a p90 of 5.5 s and some timed out. Reads of idle nodes were refused.
- **Cause:** A client's window limited only the sum of its bodies in flight, so one node could hold most of it.
- **Fix:** A read asks another replica while the first has over 500 ms of this client's bodies to send. [node-backlog.md](../node-backlog.md) has the options.
- **Cost:** A second round trip for such a read. Writes still have no limit for one node.
- **Test:** `NarrowNodeTest`.
