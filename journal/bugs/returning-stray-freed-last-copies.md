# A returning node freed the last full copies of undecodable bodies

Found by a model tester of release 0.5.0, on real processes. The journal had it as a remaining risk.

**How it showed.** A node was marked out before the coding, three holders of 2+2 lost their hard disks, and the node returned. 32 to 47 of the 64 objects that it had in full stayed undecodable. If an operator kept it out, all were repaired.

**Cause.** E11 kept the stray from being released, but the plan made it a learner. It applied the coded state before the repair had read it.

**Fix.** While a group cannot spare its full copies (E11), no node that has an old replica of it becomes a learner. That node stays a former member, which the repair asks.

The first version had no exception, and 2 of 8,000 seeds did not converge. After `accept-loss`, both other targets were former members. The group stayed at one member, which acknowledges no write, so the undecodable object could not be deleted.
A sole member now takes the newest such copy as its second. A group that lacks a member also waits only while a body may be undecodable, and not for a spare holder, because holders erase nothing without three members.

**Cost.** Such a move waits for the group's first report of an interval, and for as long as a body is undecodable. If no other node can be the third member, the group has two replicas until the primary reports that this node has answered without each of those bodies.
That needs an answer from every holder and former holder, so one that is down must return or be declared lost.
The plan takes another node if there is one, but only for a group that lacks a member and has an undecodable body: the wider condition also holds briefly after each change of primary.

A model tester of the fix found two more gaps. A node lists no replica that it is splitting, so one that had missed a split passed for empty, and freed its copies. And without the plan's substitute, 3 of 4 groups kept a lost member.

**Tests.** `test_a_returning_node_supplies_the_last_full_copies`, and in `ReturningDirectories`, `StraySuppliesTheLastFullCopies...`, `SoleMemberGetsASecondOne...` and `ThirdMemberReturns...`.
