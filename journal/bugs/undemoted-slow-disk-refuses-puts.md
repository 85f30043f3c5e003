# A slow disk beyond the limit on demotions refused puts

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Three disks of one zone took 2 s for a write. Two nodes were demoted. 20 of 783 puts waited 10 s and got 503, although
  each group had two healthy members.
- **Cause:** `demote_node` exempted only a hung disk from `slow_disk_max_fraction`. A primary also refuses puts once its queue exceeds
  `write_queue_bytes`.
- **Fix:** A slow disk whose queue has been above an eighth of that limit for 2 s needs no slot either. The same run then had 1,034 puts, none above 0.15 s.
  Only an outlier is slow, so this demotes half of the nodes at most.
- **Tests:** `SlowDiskTest.DemotesASlowDiskWithALongWriteQueueBeyondTheCap` and `HardDiskLoad.NoPutWaitsForThreeSlowDisksOfOneRack`.
