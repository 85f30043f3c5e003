# A running node never found monitors that all had new addresses

- **Found by:** A tester (a model), on the real programs. Promises B5 and O13.
- **How it showed:** A node that was paused while every monitor was replaced stayed down. Monitors on new hosts could not be
  rebuilt from the running nodes, and restarting those would have discarded the only maps.
- **Cause:** A process learned addresses only from a monitor that it already knew.
- **Fix:** SIGHUP reads `monitors` again. Every loop of the process then uses those addresses for the monitors that it
  lacks or does not hear. A first version acted only on a changed list, so a tester (a model) broke it by rebuilding on the
  host with which the nodes had started.
- **Tests:** `test_running_nodes_reload_the_address_of_a_rebuilt_monitor` and
  `test_running_nodes_reload_the_monitor_with_which_they_started` in tests/cluster/test_monitors.py.
- **Cost:** None. It still takes that signal, and an application that knows no current monitor needs a restart.
- **Regression:** A reclaimer that started later applied an earlier reload over newer addresses, and reclaimed nothing. A tester (a model)
  found it. Only later reloads count now: `MonitorClientTest.IgnoresAReloadThatPrecedesItsCreation`.
- **A later gap:** Another tester (a model) sent SIGHUP within 7 s of a host's silent failure, when its monitor still counted as heard. The
  list is now applied again after 7 s. `MonitorClientTest.AppliesAReloadThatFollowsASilentFailureAtOnce` failed before.
  That repetition added a removed monitor again, so that a single monitor waited for it after a reboot. It now changes only existing links
  (`AddsARemovedMonitorOfAReloadOnlyOnce`).
