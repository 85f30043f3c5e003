# With small segments, the boot reserve stopped deletes on a full disk

- **Found by:** A tester (a model), before release 0.4.0. [The reserve](full-log-prevents-boot.md) had caused it.
- **How it showed:** With `store_max_segment_bytes = 32768`, deletes stopped after about 330 of 1,200.
- **Cause:** The reserve was always 256 KiB, which is more than such a head segment and its spares hold.
- **Fix:** It is at most a sixteenth of a segment, rounded down to 4 KiB.
- **Test:** `StoreTest.BootReserveLeavesSmallSegmentsToDeletes` failed before.
- **Cost:** Segments below 64 KiB have no boot reserve.

## With default settings, beside a small spare

- **How it showed:** The same tester left 100 KiB of each disk. Deletes stopped after about 45,000, and gets failed for 35 s after a restart.
- **Cause:** That space became a spare below the reserve. Entries never reached it, so the dead head was never closed and recycled.
- **Fix:** A dead head is also closed if the other writable space is within the reserve.
- **Failed attempt:** With a reserve only during a checkpoint, the test of the boot records failed.
- **Test:** `StoreTest.DeletesContinueBesideASpareBelowTheBootReserve` failed before.

## If only small files can be reused

- **How it showed:** Another tester (a model) left 120 KiB of each disk, and compaction filled the large spares. Deletes stopped after about 40,000.
- **Cause:** The reserve followed the size of a new segment, and so exceeded the files that existed.
- **Fix:** It follows the smallest of the head and the spares.
- **Test:** `StoreTest.DeletesContinueInSegmentsBelowTheBootReserve` failed before.
- **Cost:** Beside such a file, the reserve is a few blocks or none. No test covers a restart in that state.
