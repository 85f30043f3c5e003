# A shared read ended after its deadline (K31)

- **Found by:** a model, in the review before 0.3.0.
- **How it showed:** A get that had waited for its bucket's name queued behind a later get of the same key, and ended
  with that one.
- **Cause:** A waiter has no timer, and relied on the read in flight ending first.
- **Fix:** A read whose deadline is earlier than that of the read in flight is sent by itself.
- **Test:** `CacheTest.ReadEndsAtItsDeadlineBehindOneWithALaterDeadline`.
- **Cost:** None.
