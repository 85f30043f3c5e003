# Chunks from hard disks exceeded the memory budget, or were refused

- **Found by:** A model tester, on real processes. [The fix for overloaded hard disks](../hard-disk-overload.md) caused both, so no release has them.
- **How it showed:** Without a spool, 200 viewers grew a gateway to 853 MiB, with 160 MiB of budgets. With the defaults, 123 of a burst of 500 downloads got `SlowDown` at once.
- **Cause:** A chunk reserves no memory while it waits for its disk, so any number could arrive together. A first chunk that found no memory was refused, and a later one was kept without a reservation.
- **Fix:** Such a chunk is dropped. The download waits for memory, and reads it again while it holds the reservation.
- **Result:** In one run each, all 500 were served, and the 200 viewers' peak was 205 MiB.
- **Cost:** A second disk read for each chunk that finds the budget full.
- **Test:** `test_burst_of_downloads_waits_for_memory`. It checks the refusals, and the bound on memory was only measured.
