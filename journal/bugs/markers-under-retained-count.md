# `NewerNoncurrentVersions` kept some markers forever

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** 50 deletes of an absent key left 50 markers, which a rule of one day had not removed after 15 days.
- **Cause:** `RowSelector` required that many newer noncurrent objects for a marker too, although the count keeps only objects.
- **Fix:** A marker needs none. It still goes only after every older object, so it uncovers no retained one.
- **Test:** `LifecycleVersionTest.RetainedCountKeepsOnlyTheMarkersAboveAnObject`.
