# Servers in containers shared one marker (core-2)

- **Found by** a tester, which is a model, on release 0.3.0.
- **Symptom.** Two nodes of a host ran in containers with the host's `/dev/shm` and the same `data_dir`
  path. A restored disk passed as current, and 23 of 53 acknowledged objects were lost. After plain
  crashes, current disks counted as old, and a group refused requests for good.
- **Cause.** The marker's name depended only on the user and the path, and nothing locked it. Both
  servers wrote their positions and verified flags into one file. Monitors had the same fault.
- **Fix.** The default name also has the role and the id. A server locks its marker, and does not start if
  another holds it. Servers of two clusters that take turns on one name are safe: a node's marker names
  its cluster, and a monitor's its boot. `read-copy` no longer opens a marker.
- **Upgrade.** A start copies the marker of the old name and removes it, so an upgrade is no power loss. If
  that marker was shared, this one start can still misjudge its disk, as 0.3.0 would. Nothing in the file
  shows that, so the upgrade steps say to remove such markers first.
  That import was removed after b3d1e3b (0.4.0). A server of 0.3.0 that skips 0.4.0 starts without a marker, as after a power loss.
- **Tests.** `tests/cluster/test_markers.py`.
- **Cost.** A server that returns to 0.3.0 finds no marker, which is safe.
