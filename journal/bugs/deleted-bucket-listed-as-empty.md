# A deleted bucket was listed as existing and empty (t8-5)

- **Found by:** a tester (a model), on the programs of 0.4.0.
- **How it showed:** The nodes and the readers lost the monitors between a deletion's mark and its removal. 10 s after
  `picket bucket delete` had succeeded, `list` and `get_bucket_usage` returned `kOk`, and ListObjects 200.
- **Cause:** Nodes answer the listings of a marked bucket, because the deleter's proof needs one. Other clients accepted
  those answers too.
- **Fix:** A listing or usage query that finds no object succeeds only once the client has a map that is as new as that
  of every page, and in which the bucket is unmarked. The protocol is unchanged, so clients of 0.3.0 keep the bug.
- **Test:** `BucketTest.DeletedBucketIsNotListedAsEmptyByNodesThatMissedItsRemoval` and
  `BucketTest.EmptyListingSucceedsAfterTheDeleterHasCrashed`.
- **Cost:** An empty result waits for a newer map if a node has one, and for the end of a deletion in progress, as a
  get of an absent key does.
