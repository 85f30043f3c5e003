# A single monitor that was restored with a node undid confirmed changes

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** One of three nodes was down while a key was revoked and a bucket was filled. The host of the monitor and of
  a second node then started on a snapshot, and the third host booted late. The bucket was gone, and the key worked again.
- **Cause:** The nodes that confirm a change and those that the start waits for had only one node in common, on an old disk.
- **Fix:** The start's majority must remain without the restarted nodes of any one host. If a host has half of the nodes,
  all other nodes suffice, and so a change also needs two hosts. A node that has a map does not count as restarted, since
  that came from a leader. If the monitor's marker is current, its disk was not restored, and the earlier rule applies.
- **Tried:** Omitting only the nodes of the monitor's host. The fault model also allows an old disk on another host, and a
  restored host may have a new name. It would also block each restart of the monitor while one of three nodes is down.
  The first version ignored the marker, and took nodes of release 0.5.0 for restarted ones. A model tester showed that it waited after a mere crash.
- **Cost:** If a single monitor and a node have rebooted, even in order, it waits for all of three hosts, or for `picket monitor lost`.
  Nothing tells that from a restored image. With two hosts, a change needs a node on each.
- **Test:** `RestoredHostTest`, which shows the loss with each of the two rules weakened.
