# Stalls kept a node out whose disk was fast again

- **Found by:** a model, by reading the code. A unit test confirmed it.
- **How it showed:** A node that was marked out for its slow disk stayed out after the disk's repair, while its host stalled for 30 ms a second or more.
- **Cause:** The wait for the mark-in restarted while the node was demoted, whatever the cause. Stalls prolong any demotion, but mark no node out.
- **Fix:** A demotion that only stalls prolong does not restart the wait. Each finding against the disk does, also while the status names the stalls.
- **Cost:** The node can receive replicas while it is still demoted.
- **Test:** `StallingDrainedNode.ReturnsOnlyOnceItsDiskIsFast`.
