# A node that was out as slow stayed out after a rebuild

- **Found by:** A model, from a tester's lead, on real processes.
- **How it showed:** After `monitor rebuild` without a backup, the node was still out 90 s after its disk had recovered,
  with a `slow_disk_drain_delay_ms` of 5 s. The health was `ok`. Conversely, a rebuild from a backup that showed a node
  as slow undid a later `picket node out` (in a unit test).
- **Cause:** The map did not tell this mark-out from an operator's.
- **Fix:** The map flags every automatic mark-out. The rebuild takes a flagged node for slow if the backup says so, or if it is up and slow.
- **Test:** `RebuildTest.ASlowNodeIsMarkedInOnceItsDiskRecoversUnlessAnOperatorMarkedItOut` failed before, in both ways.
- **Cost:** Without a backup, a node whose disk has already recovered counts as full, and returns after `mark_out_delay_ms`.
  A mark-out by 0.3.0 has no flag, and still needs the backup or `picket node in`.
- **Regression:** The first version also took a slow node that was out for being down for a drained one, so it stayed out after its
  return (t30-2, found by another model). `ASlowNodeThatIsOutForBeingDownIsMarkedInOnItsReturn` failed with it.
