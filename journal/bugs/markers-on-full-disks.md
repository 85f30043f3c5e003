# A delete in a versioned bucket was refused on full disks

A model that listed the promises of 0.5.0 found it: the manual says that deletes work on full disks, but one without a version id got 507. An expiry's marker was admitted.

The primary refused every client's marker, because a delete of an absent key adds one too, and those are unbounded. On full disks it now looks up the key, and admits a marker that hides a current object.
Any other still gets 507, as do all markers while the index's journal is short. The cost: on full disks, such a delete reads the primary's index, and each object can take one more row from the reserve.

Test: `Versions.FullDisksAdmitRemovalsAndOneMarkerForEachObject`. It replaces one that asserted the refusal.
