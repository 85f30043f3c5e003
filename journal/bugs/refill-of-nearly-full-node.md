# A nearly full node was not refilled after it lost its index (K60)

- **Found by:** A tester (a model).
- **How it showed:** Disks of 150 MiB were filled with keys of 900 bytes, and one node lost its index. Its groups stayed
  degraded, with 58% of its file system free.
- **Causes:** A snapshot stores each key twice: in its object's row, and in the row of its missing body. The store reserved up to three times that.
  The journal also kept the size of the snapshot, 2 × 23 MiB beside 19 MiB of tables, and counted in that reserve. The checkpoint that would have shrunk it needed half of the reserve to be free.
- **Fix:** The rows of missing bodies get no reserve. A full store takes that checkpoint whatever is free, and every second while it lacks bodies.
- **Attempts:** The first half alone left 7,888 to 10,000 of 10,000 bodies missing. With a checkpoint every 5 s, the refill took 39 s.
- **Test:** `test_nearly_full_node_is_refilled_after_it_loses_its_index` was an expected failure. It now waits for the refill, where it gave up 3 s after the first lack of space.
- **Cost:** Such a refill pauses for each checkpoint. It was run only with an index of 9 MiB. The second rows still take their own space, so a disk that cannot hold
  the index twice is not refilled.
