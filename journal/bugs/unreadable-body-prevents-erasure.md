# An unreadable body keeps the deleted bytes of its file (open)

Found by a model that compared the manual with the promises (S16).

- **How it shows:** One body of a segment cannot be read, and no other node supplies it. The deleted bodies in that file are
  still there after `store_erase_time_ms`.
- **Cause:** The store erases by removing whole files. It keeps the location of an unreadable body, because the error may pass, and
  this may be the last copy ([read-errors.md](read-errors.md)). An earlier version forgot the location, and so lost bodies.
- **Workaround:** Delete or replace that object. The file is then removed.
- **Test:** `DeletedDataTest.KnownIssueBodiesAreErasedBesideAnUnreadableOne`, an expected failure. It also checks the workaround.

No fix was built, because each can destroy the last copy of an object:

| Option | Why not |
| --- | --- |
| Forget the location at the deadline | A read error at that moment loses the body, which is the earlier bug. |
| Move the body with zeros for its unreadable blocks | The same loss. |
| Punch holes around the unreadable body | This would keep both promises, but needs the complete set of live ranges. A pass may overlook bodies, such as those of a table that is being installed, or that a short scan hides. That now costs another pass, and would then erase them. |
