# The return deleted the copies that the second site had lost

- **Found by:** A model tester of the unreleased return by versions.
- **How it showed:** After `accept-loss` at the second site, `apply-deletes` exited with 0, and the reverse replication deleted 10 of 11 objects at
  the first.
- **Cause:** It compared every key only after a gap of the first site.
- **Fix:** It also does so if the second site's map has any loss, so the missing keys are named, or copied with `--copy-missing`. A loss older than
  the last sync costs a needless comparison. A loss after the command has run is not covered.
- **Test:** `test_objects_that_the_second_site_has_lost_are_named` in tests/s3/test_unsent_changes.py.
