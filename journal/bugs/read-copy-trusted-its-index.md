# `read-copy` took a row that its index had lost for a lost delete

- **Found by:** A model tester, who removed one row from a kept copy's index. Release 0.5.0 has it too.
- **How it showed:** The listing said `destroyed`, without a warning, and the manual's step removed the only version from the healthy replicas.
- **Cause:** Deletes are inferred from absent rows, and nothing compared the copy's rows with their checksum. No scrub covers a kept copy.
- **Fix:** The command checks that first. After a mismatch, it lists those objects as `absent`, and exits with 5.
- **Cost:** One more scan of each copy's index.
- **Test:** `test_row_that_the_copy_has_lost_is_no_lost_delete`.

The same tester saw `check-chunks` exit with 3 in 3 of 734 runs during splits, because it asked for a group that had just split. It now exits with 5. That race has no test.
