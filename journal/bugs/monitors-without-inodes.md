# Without free inodes, every monitor exited at its next checkpoint

- **Id:** core-6
- **Found by:** A second tester (a model), on the programs of 0.3.0.
- **How it showed:** Another program took the free inodes. Each monitor exited with "No space left on device", also
  after a restart.
- **Cause:** A checkpoint needs two new inodes, and releasing the reserve freed one.
- **Fix:** An empty file holds a second inode, and is released with the reserve.
- **Test:** `test_monitor_restarts_without_free_inodes`.
- **Cost:** One more file, which older builds ignore.
