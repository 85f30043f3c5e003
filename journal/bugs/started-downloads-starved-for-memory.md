# Started downloads from saturated hard disks were truncated

- **Found by:** A model tester of the fix for [downloads without read-ahead](downloads-without-read-ahead.md). No release had it.
- **How it showed:** 700 callers downloaded videos of 20 MiB from three slow disks. About 190 responses stalled for 30 s, and were cut off.
- **Cause:** A chunk reserved its memory before it waited for the disk, so the budget stayed full. The others polled, and the oldest least often.
- **Fix:** A chunk waits until memory is free, but reserves it only once it has arrived. If the spool directory fails, the chunks that were being
  read can exceed `gateway_buffer_bytes`. Two runs of the case had no truncation.
- **Test:** `test_download_reserves_no_memory_while_its_chunk_waits_for_a_disk`.
