# A single monitor that was restored with a node undid confirmed changes

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** One of three nodes was down while a key was revoked and a bucket was filled. The host of the monitor and of
  a second node then started on a snapshot, and the third host booted late. The bucket was gone, and the key worked again.
- **Cause:** The nodes that confirm a change and those that the start waits for had only one node in common, on an old disk.
- **Fix:** The start's majority must remain without the restarted nodes of any one host. If a host has half of the nodes,
  all other nodes suffice, and so a change also needs two hosts. A node says in its ping whether it has booted: it then has
  a map that does not depend on its disk.
- **Tried:** Omitting only the nodes of the monitor's host. The fault model also allows an old disk on another host, and a
  restored host may have a new name. It would also block each restart of the monitor while one of three nodes is down.
- **Cost:** After a power cut, a single monitor waits for all of three hosts, or for `picket monitor lost`. Three monitors do the same.
  Nodes of release 0.5.0 always count as restarted. With two hosts, a change needs a node on each.
- **Test:** `RestoredHostTest`, which shows the loss with each of the two rules weakened.
