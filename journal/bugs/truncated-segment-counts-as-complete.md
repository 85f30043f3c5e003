# A replica with a truncated segment counted as complete

Found by a model that reviewed the code.

- **How it showed:** In a unit test, no body was missing after a start with a truncated older segment.
- **Cause:** Only a file that was gone started the search for its bodies. The others waited for a read or a scrub.
- **Fix:** A truncated file starts that search too, which moves its remaining bodies.
- **Test:** `StoreTest.TruncatedSegmentFileBecomesMissingBodies`.
- **Cost:** The node's replicas count as incomplete until those bodies have moved, which needs space.
