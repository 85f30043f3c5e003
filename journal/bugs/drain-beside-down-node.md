# A drain beside a down node put two copies in one rack

- **Id:** admin-15
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Node 3 was down, and `node drain` of the rack's other node exited with 0. After node 3's mark-out,
  12 of 12 groups had two copies in one rack.
- **Cause:** The check of the remaining racks counted nodes that were down.
- **Fix:** It is made a second time, for the nodes that are up.
- **Test:** `MembershipTest.TheLastRunningNodeOfARackLeavesOnlyByForce`.
- **Cost:** None.
