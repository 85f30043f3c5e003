# After a rebuild, a running gateway ignored every map

- **Bug:** admin-5. Found by a tester (a model) on 0.3.0.
- **Symptom:** The gateway logged `node_count 3 or group_count 8 is invalid`, and accepted a revoked key without a time
  limit, with the health `ok`.
- **Cause:** The backup lacked a node that was added and removed later, and a reader refused a map with a smaller node
  table.
- **Fix:** A snapshot may have fewer nodes; the reader clears the others and keeps its table's size. A gateway that
  cannot apply a map for any other reason loses its lease, because nodes with a newer map do not renew it. The monitors
  report a gateway whose epoch has stayed behind for 12 s.
- **Test:** `MapCodecTest.FollowsRebuiltMonitorsThatLackANode` and
  `ServerRegistryTest.ReportsAGatewayWhoseMapStaysOutdated`.
- **Cost:** None.
