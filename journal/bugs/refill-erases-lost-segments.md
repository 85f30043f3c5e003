# A refill erased the segments of a lost index too early (K5)

Found by a model that reviewed the code.

- **How it showed:** In a unit test, the bodies of one group replaced the old segments while another group was still rolled back.
- **Cause:** Their space always counted as available.
- **Fix:** It counts only once every group on the node has caught up with its peers. Before that, a segment goes only if the new index or
  the first two new segments lack space, because no repair is possible without those. Waiting for every body too is impossible on a
  disk that was over half full.
- **Test:** `StoreTest.SegmentsOfALostIndexOutlastTheRefillOfAnotherGroup`.
- **Cost:** While one of its groups is blocked, such a node has only the space that was free before.

On a completely full disk, one segment must go so that the store has a log. It was the oldest, which is full of bodies. The test showed that
only when a change of timing filled the disk further. The newest segment, usually an empty spare, now goes first.
