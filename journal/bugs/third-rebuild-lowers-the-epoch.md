# A third rebuild lowered the epoch

- **Found by:** A tester (a model), on real processes, before the release of 0.4.0.
- **How it showed:** The nodes kept running through two rebuilds from one backup, and restarted before a third. The epoch fell. A running
  gateway ignored the new maps, and answered 200 to a revoked key.
- **Cause:** The second rebuild's gap of 2^32 put the epoch 49 days ahead of the wall clock, which is the lower bound for later
  rebuilds. No disk held that epoch, because no node had booted and no interval had begun since.
- **Fix:** A node writes the epoch of its map to its state file, twice a second, and sends it in its boot request.
- **Test:** `test_rebuild_from_restarted_nodes_passes_the_epochs_of_earlier_rebuilds` failed before.
- **Cost:** One field on the disk and one in a message, which older releases ignore.
- **Second fix:** That did not help if every node crashed within half a second of such a rebuild, and the monitors were lost again. A random seed did that, and two rebuilds issued the same epoch.
  Ahead of the clock, a rebuild now also adds the clock modulo the gap. The later epoch can still be the lower one if that wraps in between, once in 49 days.
  Test: `OutdatedBackupTest.RebuildsFromTheSameDisksRepeatNoEpoch`.
