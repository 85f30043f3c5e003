# The 85% guard let a drain or a mark-out fill a node

- **Id:** t18-2
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** With objects of 1 KiB, or another file on 40% of the disk, a drain or an automatic mark-out filled
  the receiver to 100%, and 16 to 30 of 30 puts failed.
- **Cause:** `check_spare_capacity` divided the live bytes by the capacity. It omitted the index, the reserves and other
  files.
- **Fix:** Nodes report the size of their index with its reserve, and their garbage. The expected bodies and index may
  take 85% of the space that the node can use: its present bodies and index, its garbage and its free space. A limit of
  85% of the whole file system would refuse every drain on a fairly full disk, however small the data. Nodes that share
  a file system still each count all of its free space.
- **Test:** `SpareCapacityTest.OtherFilesPreventAMoveOnlyIfTheDataDoesNotFit`,
  `SpareCapacityTest.IndexOfTheReceivedReplicasCounts`.
- **Cost:** Two fields in `DiskReport`. For nodes of earlier releases, the index's growth is not estimated, and garbage
  counts as used. Mark-outs are withheld earlier.
  Just after many small puts, the index's journal inflates the estimate: on disks of 300 MiB, a drain was refused at a
  fill of 56%, which then fell to 36%.
- **Still open:** A report does not identify its file system, so nodes that share one each count all of its free space. A fix
  needs such an identity across containers and pools. `SpareCapacityTest.KnownIssueCountsASharedFileSystemsFreeSpaceForEachNode`
  is the expected failure.
