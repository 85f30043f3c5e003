# `drain --wait` approved destroying kept copies

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The manual's "Replace a disk" exited with 0 for a node with kept copies. The new disk then had none, and the status no problem.
- **Cause:** The wait counted only the replicas and fragment ranges that the map names.
- **Fix:** The status has each node's kept copies and kept fragments. The command waits until a running node has reported them, and exits with 4 if
  any remains.
- **Test:** `test_drain_does_not_approve_the_disk_of_a_kept_copy` in tests/s3/test_kept_copy_steps.py.
