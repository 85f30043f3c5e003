# A single monitor leads with an old disk if every node restarts too

- **Found by:** A model that compared the documents with the journal. It was shown in unit tests only.
- **How it showed:** All hosts rebooted, the only monitor with an old disk. It led, and lacked the newer buckets.
- **Cause:** The monitor compared its log with the nodes' maps, which are in their memory only.
- **Fix:** A node without a map pings with the highest epoch on its disk: its last boot id, or that of a log's last entry.
  So a log is detected that predates a node's boot, or the interval of a write.
- **Test:** `SoleMonitorTest.DoesNotLeadWithALogThatLacksAnEpochOnARestartedNodesDisk` failed before.
- **Cost:** One field in a ping, which 0.3.0 ignores and does not send.
- **Second fix:** A change of buckets, access keys or documents left no epoch on any node's disk. Nodes now
  [store the epoch of their map](third-rebuild-lowers-the-epoch.md).
  `test_only_monitor_does_not_lead_with_an_old_disk_after_every_node_restarts` failed before.
- **Third fix:** A node wrote that epoch up to half a second after it got the map, and the monitor allowed one epoch for each
  uncommitted entry. A reply now [waits for the nodes' disks](../single-monitor.md).
