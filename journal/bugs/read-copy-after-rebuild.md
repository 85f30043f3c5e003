# After a rebuild, `read-copy` showed `LOST = no` for lost writes

- **Id:** admin-11
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** The monitors were rebuilt from a backup older than an accepted loss. 9 of 10 lost objects of the
  kept copy were listed as not lost.
- **Cause:** The rebuild keeps such a copy by recording a loss one entry before its end, and `read-copy` took that for
  the real boundary.
- **Fix:** The real boundary was only in the lost map. `read-copy` shows `unknown` for the other entries from before
  such a rebuild, and saves them too. It recognizes the rebuild by the loss that spans its gap in the epochs, so maps of
  0.3.0 work as well.
- **Test:** `test_read_copy_denies_no_loss_after_a_rebuild`, `KeptCopyTest.EntriesBeforeItsLastMayBeLostToo`.
- **Cost:** `lost` can be `null` in the JSON output.
