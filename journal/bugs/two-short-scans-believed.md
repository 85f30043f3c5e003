# Two equal short scans were believed (K7)

**Found by** a model's review of the index checksum (index-checksum.md).

**Symptom.** Two members' scans end at the same row, and the third member waits for a snapshot. The scans
replaced the stored checksums, and the third member installed a snapshot that lacked the later objects.

**Cause.** Two scans that agree overrode the stored values, so that a bug in the checksum could not stop the
replacement of a disk.

**Fix.** Scans with fewer rows than the primary's stored count are accepted only if all three members agree, or
from the only member after `accept-loss`. Two scans still correct a wrong hash sum or a count that is too low.

**Cost.** While both scans are short, or both stored counts are too high, the third member gets no snapshot.
The group serves with two copies.

**Test.** `CheckedIndex.TwoEqualShortScansAreNotCopiedToTheThirdMember`.
