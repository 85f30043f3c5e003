# During the sync after a loss, the removal of an old version destroyed the last copy

A model tester found this in the first version of the [protected sync](sync-after-loss-deletes-copies.md). A client removed a version or a delete marker by its id, and the destination lost its only copy.

When a node merged that event into the sync's pending row, it copied only the type. Without the removed version, the gateway took it for a client's delete of the whole key.

The row now takes the whole event. A search for the same mistake found two more:

- The held row of a delete from before the loss gave its type to the sync's newer row, when its recheck was due. A recheck now changes no row.
- The removal of a version from after the loss counted as a delete, although that version may be the marker of an expiry. No removal of one version counts now, so such a key may need the operator.

Tests: `ProtectedVersion.*`.
