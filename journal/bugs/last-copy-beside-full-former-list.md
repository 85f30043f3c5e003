# A returning node's last copies were ignored beside 15 former members

- **Found by:** A model tester of the changes to repairs. The code before them had it too, but needed more moves.
- **How it showed:** Two disks of a group were lost while the third node was down. Fifteen more nodes then left the group, and stayed up. When the third returned,
  every object stayed unreadable, `check-chunks` listed all of them as lost, and `node remove` accepted the node with the last copies.
- **Cause:** A full list of former members drops a node that is down first. It took no stray back while all 15 were up, so that two strays would not keep replacing each other.
  The 15 are released only once the group has its bodies.
- **Fix:** A stray replaces the former member that lacks the most bodies, if it lacks fewer. The sum of the missing bodies falls each time, so that ends.
  Admitting each stray once was rejected: the replaced ones would come back in turn, and push the useful one out again.
- **Still open:** While such a node is down, the map does not name it, so `node remove` accepts it. Counts are compared, and not sets of bodies.
- **Test:** `MembershipTest.StrayWithMoreBodiesEntersAFullListOfFormerMembersAndStays`. On real processes, the tester's two failing runs now read every object.
