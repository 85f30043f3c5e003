# A long `heartbeat_interval_ms` made healthy nodes count as silent

- **Id:** admin-18
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With 5,000 ms, about 12 of 30 statuses of an idle cluster named nodes that were not reporting.
- **Cause:** A node reports on its tick, which was half a heartbeat interval.
- **Fix:** The tick is at most the report interval.
- **Test:** `FailoverTimings.ALongHeartbeatIntervalDelaysNoReport`.
- **Cost:** None.
