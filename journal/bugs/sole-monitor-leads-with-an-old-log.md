# A monitor that knew no other led with an old or damaged log

- **Found by:** A tester (a model), on real processes.
- **How it showed:** (1) The first of three monitors started from an image of its whole host, taken when it was alone.
  It led a term twice, and 20 of 20 later reads were wrong. (2) A cluster's only monitor found a corrupt record, led
  with the log before it, and denied a bucket.
- **Cause:** Its own vote was unanimous. The earlier fix relied on its `monitors` setting, which the image restored too.
- **Fix:** An unverified monitor that knows no other does not lead if its log is known to be rolled back. Otherwise it
  waits for pings from the nodes of two hosts, because those of its own host may have been restored with it. A ping that
  counts several monitors, or has a newer map, keeps it waiting. `picket monitor lost` without an id ends the wait,
  except for a newer map. A timer was rejected: it would elect the restored host whenever that boots first.
- **Test:** Four tests of `SoleMonitorTest` failed before. The tester's three cases pass.
- **Cost:** After a reboot, a single monitor has no leader until those nodes have started. Pings have two more fields;
  those of older nodes only count as contact. If the disk of a cluster's only monitor is replaced by an old one while
  every node restarts, [a ping may not show it](sole-monitor-with-restarted-nodes.md).
