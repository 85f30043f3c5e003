# Open: tagging and the removal of a version wait for the primary's disk

A model that listed the promises of 0.5.0 found it: architecture.md said that one slow disk delays nothing. With a primary whose disk needs 1 s for a write, a put takes under 100 ms.
Tagging that key next takes longer, and so does a put behind the removal of a version.

The primary resolves these calls from its index (V4), which gets only entries that its own disk has stored (S5). It locks the key meanwhile.

No fix was tried. Two were considered:

- Resolve from the index and the unapplied entries. That repeats the store's rules for histories, null versions and promotions in the primary, where a difference would be a wrong answer.
- Let puts pass the lock. The lookup then repeats after each put, so tagging a busy key would never end.

Tests: `KnownIssueSlowPrimaryDisk`, two expected failures.
