# A returning node's last copies were ignored beside 15 former members

- **Found by:** A model tester of the changes to repairs. The code before them had it too, but needed more moves.
- **How it showed:** Two disks of a group were lost while the third node was down. Fifteen more nodes then left the group, and stayed up. When the third returned,
  every object stayed unreadable, `check-chunks` listed all of them as lost, and `node remove` accepted the node with the last copies.
- **Cause:** A full list of former members drops a node that is down first. It took no stray back while all 15 were up, so that two strays would not keep replacing each other.
  The 15 are released only once the group has its bodies.
- **Fix:** A stray replaces the former member that lacks the most bodies, if it lacks fewer. The sum of the missing bodies falls each time, so that ends.
  Admitting each stray once was rejected: the replaced ones would come back in turn, and push the useful one out again.
- **Second fix:** Counts say nothing about which bodies a node has. A scenario showed that a stray with the last copy of one body stayed out for good, because it lacked two others.
  The primary now reports the former members that have answered without each of its missing bodies. A stray replaces one of those first, and one that has been asked does not return to a full list.
  That is the evidence that admitting each stray once had lacked. Until a stray has been asked, its node counts as absent, so `check-chunks` cannot tell.
- **While the node is down:** The map does not name it, so `node remove` accepted it, and `check-chunks` then no longer waited for it. `node remove` now cannot tell while any group lacks a complete member or K complete holders.
  It still accepts a node that is declared lost, or that an operator drained and that has reported an empty store. A flag for nodes that a full list has dropped was rejected: a down node also leaves the list when its group is complete, and the group can lose bodies later.
- **Cost:** A dead node that is not declared lost cannot be removed while any group is inactive.
- **A lead that was no bug:** The monitors also promote a learner that lacks as many bodies as the leaving member, even other ones. That member stays a former member until three members are complete, and then supplies its bodies.
  `FormerMembers.OutlastALearnerThatLacksAsManyBodiesButOthers` shows that.
- **Test:** `MembershipTest.StrayWithMoreBodiesEntersAFullListOfFormerMembersAndStays`, and the `FullFormerList` scenarios. On real processes, the tester's two failing runs now read every object.
