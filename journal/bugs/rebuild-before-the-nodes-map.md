# A rebuild suspended the keys of a current backup

- **Bug:** `test_rebuild_suspends_the_documents_of_an_old_backup[False]` was reported to fail on a busy machine only.
- **Symptom:** `picket monitor rebuild --backup` suspended the access keys, policies and lifecycle rules of a backup that
  was current. S3 then answered 503 until an operator confirmed them.
- **Cause:** New monitors ask for a node's map when its first report arrives. The reports alone complete the evidence for
  a current backup, so a command that came before the map was accepted. Without that map, the backup counted as
  outdated, and its cluster id was not compared with the nodes'. A busy machine lengthens that round trip.
- **Reproduction:** The test itself passed 10 times in 10 at a load average of 50, also on one processor beside ten busy
  loops. So the reported failures are attributed to this race by inference. Release 0.4.0 showed the symptom in 1 of 20
  rebuilds that started 0 to 300 ms after the monitor.
- **Fix:** The rebuild is refused until the map of every reporting node has arrived, and the command repeats itself.
  `--force` still proceeds with a backup that is as new as the nodes' maps.
- **Test:** `RebuildTest.WaitsForTheNodesMapInsteadOfSuspendingTheKeysOfACurrentBackup`, which holds back the map.
- **Cost:** One more attempt, 0.5 s later, in that case.
