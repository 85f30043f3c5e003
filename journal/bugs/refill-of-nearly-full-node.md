# A nearly full node is not refilled after it loses its index (open)

Found by a tester (a model).

- **How it showed:** Disks of 150 MiB were filled with keys of 900 bytes, and one node lost its index. Its groups stayed
  degraded, with 58% of its file system free. The other two members had every object.
- **Cause:** A snapshot stores each key twice: in its object's row, and in the row of its missing body. The store reserves
  up to three times the index's size, so no space is left for the bodies, and the second rows stay. With 10,000 such keys,
  the index and its reserve took 122 MB instead of 86 MB.
- **Attempt:** The reserve's factor fell from 3 to 1 with the share of missing bodies, so that the index and its reserve keep their
  sum. The test's node then stopped with 5,392 of 10,000 bodies missing. Together with the
  [early compaction](removed-rows-keep-a-node-full.md) of a full store's index, it was refilled within 60 s, in one run.
- **Why that was not kept:** By calculation it covers only an index below about 90 MiB. A larger one has a reserve of 256 MiB and a quarter of its size, which
  soon cannot hold a second copy of the keys. It also gives puts the space that RocksDB needs, on every node that lacks bodies.
  A whole fix needs rows of missing bodies without their keys, which is a new format.
- **Test:** `test_nearly_full_node_is_refilled_after_it_loses_its_index`, an expected failure.
