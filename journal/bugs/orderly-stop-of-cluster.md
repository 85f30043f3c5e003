# An orderly stop of the whole cluster counted as a power loss (replication-3, admin-10)

**Found by** two testers, which are models.

**Symptom.** All servers got SIGTERM at once, the hosts rebooted, and one node did not return. No group of that node
became active.

**Cause.** A node leaves its stop record with the monitors, up to 5 s after the signal. They had exited by then.

**Fix.** A stopping node sends a notice to every monitor each 100 ms. A stopping monitor serves until 1 s after its own
signal and after the last notice, for at most 20 s. A node whose record nobody confirmed logs a warning.

**Tests.** `OrderlyStop.MonitorsThatStopWithTheNodesStoreTheirRecords` and `tests/cluster/test_orderly_stop.py`.

**Cost.** A monitor's orderly stop takes 1 s longer. The notice needs feature version 4.

**Also found.** The notices shifted the timing of `WrongIndexScenario.IsRebuiltAfterEveryHostLosesPower`, which then
failed: a replica that restarted during its rebuild met the verdict's entry again, and was rebuilt twice. An installed
snapshot now settles the verdicts of earlier intervals.

**Later fixes.** [A monitor's orderly reboot](monitor-orderly-reboot.md), and [a node that stops after the monitors](node-stops-after-the-monitors.md).
