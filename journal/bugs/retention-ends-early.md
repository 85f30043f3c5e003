# Retained objects and a lost index's segments were erased early (leads-4, K5)

**Found by** a tester (leads-4) and a review (K5), both models.

**Symptom.** A few seconds with a wrong wall clock erased the objects that a rebuild had retained. `accept-loss` erased the
segments of a lost index at once, if the loss was 3.75 days old or the clock was wrong.

**Cause.** Both ages were differences of wall times, and that of the segments counted from the loss.

**Fix.** Both count the store's ticks, and are stored. The segments age only while every group of the node is whole. The
store's other uses of the wall clock only schedule the rewriting of files with dead bodies, which loses nothing when early.

The segments still give way when the node needs their space. Without that, a disk that was more than half full could never
be repaired from its peers. No command reads them.

**Tests.** `IndexCheckTest.WrongWallClockRemovesNoRetainedObject` and `DeletedDataTest.SegmentsOfALostIndex*`.

**Cost.** Time for which the node is down does not count, and ages restart at the upgrade.
