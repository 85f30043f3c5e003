# Seeds 64342 and 92920: no scrub covered every node

**Found by** the run of 100,000 seeds before release 0.5.0. In both, a lost node was down but still in, and the final scrub skipped it three times within 7 s.

**Seed 92920 was a bug.** A delayed report of the dead process arrived after `node lost`, and marked the node up and in again. Repeating the command did nothing, so only the mark-out
after 10 minutes removed it. A node that is declared lost now returns only by a boot. `LostNodeReports.LateReportOfTheLastProcessLeavesTheNodeOut` failed before the fix.

**In seed 64342 the checker was wrong.** Too few nodes were up for `node lost` to mark the node out, which leaves that to the timer. `picket scrub` then advises a repetition once every node is up or out,
but the checker repeated at once. It now waits for that state within the seed's timeout, and still requires a scrub that skips no node.

Both seeds pass on the code of 0.5.0 with the checker's change alone, and 92920 also with the monitors' change alone.
A second model's review noted that the wait alone would hide the first bug, so `InvariantChecker` now requires in every map that a lost node stays down until it boots.
