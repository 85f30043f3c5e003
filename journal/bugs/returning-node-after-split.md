# A node that was out during a split copied its replicas again

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A node was marked out and replaced, the groups split, and it returned with its disk. With no write in between, it
  fetched 5.5 MiB of its share of 9.5 MiB.
- **Cause:** A node lists no replica that it has yet to split. The leader took its first, empty list as final, planned without its
  replicas, and then released them as strays.
- **Fix:** The node counts as returning until it lists its replicas with none left to split. Until then it erases no stray, and the leader
  plans again afterwards. The wait ends after 10 minutes, because a split on a full disk may need the strays' space. The first plan waits
  for at most 7 s, as before, so a node that splits for longer first starts some other moves, which the second plan may cancel.
- **Test:** `PlacementChange.NodeThatMissedASplitReusesItsReplicas`.
