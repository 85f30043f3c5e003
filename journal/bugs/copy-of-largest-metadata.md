# CopyObject refused an object with the largest metadata

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** The copy of an object with 256 metadata entries got 400, and so did one within 9 bytes of 8 KiB. Release 0.4.0 copied
  the first.
- **Cause:** The gateway passes the event's type as the entry `:call`. It is never stored, but the validation counted it.
- **Fix:** The validation omits that entry.
- **Test:** `test_copy_keeps_the_largest_metadata`.
