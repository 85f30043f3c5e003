# An unreadable body kept the deleted bytes of its file

Found by a model that compared the manual with the promises (S16).

- **How it showed:** One body of a segment could not be read, and no other node supplied it. The deleted bodies in that file were
  still there after `store_erase_time_ms`.
- **Cause:** The store erased by removing whole files. It keeps the location of an unreadable body, because the error may pass, and
  this may be the last copy ([read-errors.md](read-errors.md)). An earlier version forgot the location, and so lost bodies.
- **Fix:** When such a file is due, the store writes a checkpoint, and overwrites every block without a live body with zeros. A pass may overlook bodies, so it needs proof
  that it has found all: the segment's live bytes were the same before and after the pass, and equal the sum of the unreadable bodies.
  Equality at the end alone would not do, since a found body may die while an overlooked one has its size.
- **Cost:** One write of the file. Its frames are gone, so each later attempt to move the body scans the index.
- **What remains:** The bytes that share a 4 KiB block with the unreadable body. Erasing them means writing that block, which may have the last copy and cannot be verified.
- **Tests:** `DeletedDataTest.BodiesAreErasedBesideAnUnreadableOne`, and the three that follow it.

| Rejected option | Why |
| --- | --- |
| Forget the location at the deadline | A read error at that moment loses the body, which is the earlier bug. |
| Move the body with zeros for its unreadable blocks | The same loss. |
| Punch holes | A full file system recycles even an old file for the log, which must be allocated. Some file systems cannot punch holes. |
