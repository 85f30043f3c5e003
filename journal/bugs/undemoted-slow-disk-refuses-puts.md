# Open: a slow disk beyond the limit on demotions refuses puts

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Three disks of one zone took 2 s for a write. Two nodes were demoted. 20 of 783 puts waited 10 s and got 503, although
  each group had two healthy members.
- **Cause:** `demote_node` exempts only a hung disk from `slow_disk_max_fraction`. A primary also refuses puts once its queue exceeds
  `write_queue_bytes`.
- **Possible fix, not tried:** Exempt a node whose write queue is near that limit.
- **Expected failure:** `HardDiskLoad.KnownIssueNoPutWaitsForThreeSlowDisksOfOneRack`.
