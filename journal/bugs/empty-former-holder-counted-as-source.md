# A former holder counted as a source of fragments that it lacked

Found by a model tester of release 0.5.0, on real processes.

**How it showed.** A holder with an empty disk was drained before its repair ended. The status said "0 missing, 100 moving", while 98 fragments existed nowhere. With two more holders down, the critical alert could not fire.

**Cause.** The status counted every former holder that was up.

**Fix.** It counts one only if that node reports no missing fragment. A former holder now reports the missing fragments among its own rows. The count by the last list would include the bodies that were coded after its time,
and so raise false alerts during an ordinary drain.

**Cost.** A former holder that lacks one fragment makes all that its successor lacks count as missing.

**Test.** `KeptFragments.FormerHolderThatLacksItsFragmentsIsNoSpare`.
