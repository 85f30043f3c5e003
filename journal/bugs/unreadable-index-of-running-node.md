# One unreadable index sector stopped a bucket's listings

**Found by** a tester, which is a model.

**Symptom.** One sector of a running primary's index gave EIO. Every listing of the bucket timed out, and the health stayed `ok`.

**Cause.** Only a failed index write or a corruption stopped the node. A failed lookup or scan was just reported to its caller.

**Fix.** A node exits once I/O errors of its index have recurred for 5 s, so its groups get other primaries. It keeps the
index, because the error may be transient.

**Test.** `IndexErrorTest.OnlyRecurringErrorsStopTheNodeAndTheIndexIsKept` fails without the fix.

**Cost.** Two transient errors that are 5 s to 10 minutes apart stop a node. See unreadable-index-table.md for how the index is
replaced.
