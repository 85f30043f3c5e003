# A single monitor on an old disk forgot a replication's gap

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A replication had dropped events. The only monitor then started on an earlier snapshot, and reported it complete with 85 of 160 objects.
- **Cause:** The nodes protect only changes that issue an epoch, and a replication's state issued none. Neither did a new gateway or
  the record of an old client. Commands about nodes, losses and settings were answered before any node had stored their epoch.
- **Fix:** Each change of a replication's state issues an epoch, except its progress within a phase. A single monitor issues one for a
  new gateway or old client, and has the nodes store it at once. The other commands wait for the nodes that are up, for at most 2 s.
- **Limit:** While most nodes are down, no quorum can store such a command, and an operator needs it just then. Its reply says so.
- **Cost:** About five epochs for each sync.
- **Test:** `SoleMonitorTest.DoesNotLeadWithoutTheGapOfAReplication`, and the three tests before it.
