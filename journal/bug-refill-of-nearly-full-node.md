# A nearly full node is not refilled after it loses its index (open)

Found by a tester (a model).

- **How it showed:** Disks of 150 MiB were filled with keys of 900 bytes, and one node lost its index. Its groups stayed
  degraded, with 58% of its file system free. The other two members had every object.
- **Cause:** A snapshot stores each key twice: in its object's row, and in the row of its missing body. The store reserves
  up to three times the index's size, so no space is left for the bodies, and the second rows stay. With 10,000 such keys,
  the index and its reserve took 122 MB instead of 86 MB.
- **Not tried:** Recovery could take space from the index's reserve. RocksDB needs that space to remove the second rows,
  so this needs a new bound on the reserve.
- **Test:** `test_nearly_full_node_is_refilled_after_it_loses_its_index`, an expected failure.
