# Removing a key's versions newest first was quadratic

A model tester of 0.5.0 measured 54 s of CPU for 9,000 removals, against 6.5 s oldest first.

Each lookup scanned the key's history from its start, over the tombstones of all earlier removals: 2,000 steps after 1,000 removals, since the scan is verified in reverse.
No history row is newer than the current object, so the scan now starts at that version, and passes none. The tester's run was not repeated.

**Open** for a key without a current object, where only the scan can find the newest marker.

Tests: `RemovedVersions.DoNotSlowTheLookupOfACurrentObject`, and the expected failure `KnownIssueRemovedVersions`.
