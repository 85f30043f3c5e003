# A single monitor leads with an old disk if every node restarts too (partly open)

- **Found by:** A model that compared the documents with the journal. It was shown in unit tests only.
- **How it showed:** All hosts rebooted, the only monitor with an old disk. It led, and lacked the newer buckets.
- **Cause:** The monitor compared its log with the nodes' maps, which are in their memory only.
- **Fix:** A node without a map pings with the highest epoch on its disk: its last boot id, or that of a log's last entry.
  So a log is detected that predates a node's boot, or the interval of a write.
- **Test:** `SoleMonitorTest.DoesNotLeadWithALogThatLacksAnEpochOnARestartedNodesDisk` failed before.
- **Cost:** One field in a ping, which 0.3.0 ignores and does not send.
- **Second fix:** A change of buckets, access keys or documents left no epoch on any node's disk. Nodes now
  [store the epoch of their map](bug-third-rebuild-lowers-the-epoch.md).
  `test_only_monitor_does_not_lead_with_an_old_disk_after_every_node_restarts` failed before.
- **Still open:** A node writes that epoch up to half a second after it gets the map. The monitor also allows
  one epoch for each entry that its log does not show as committed. A complete fix needs a second durable copy of every
  change before its reply, which is what three monitors are. Comparing the nodes' bucket ids would cover only buckets with
  objects, and would delay every start by a scan. `SoleMonitorTest.KnownIssueLeadsWithAnOldDiskIfEveryNodeRestartsToo` is
  the expected failure.
