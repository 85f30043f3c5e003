# A file system's reserved blocks counted as used

- **Found by:** CI, whose run exceeded its 90 minutes.
- **How it showed:** From the middle of the suite on, tests waited in vain for the health `ok`. The machine's file system has 252 GB, of which
  155 GB are reserved. With a second checkout's builds on it, about 29 GB were available before the tests' clusters took any.
- **Cause:** A node took all blocks as its capacity, and only those that any user may allocate as free. So the disk was 90% full at 25 GB,
  where `df` shows 74%. Failed tests keep their files, which filled it further. CI's output was cut before any status, so this cause is inferred from those sizes.
- **Fix:** The capacity is the used blocks plus the available ones. On ext4 with its default reserve, that is 5% less than before. Weights still follow the file system's size.
  A suite now ends at its tenth failure, so that its report is printed.
- **Test:** `test_reserved_blocks_do_not_count_as_used`.
