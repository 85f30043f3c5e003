# A scrub left damaged frames in the replayed part of the log

Found by a model that reviewed the code.

- **How it showed:** In a unit test, a frame was damaged before a scrub, and the next start rolled its group back.
- **Cause:** A scrub reads bodies and the index, but a start also needs the frames after the last checkpoint.
- **Fix:** A scrub requests a checkpoint.
- **Test:** `StoreTest.NoStartNeedsAFrameFromBeforeAScrub`.
