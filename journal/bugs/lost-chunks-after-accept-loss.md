# Nothing reported an object whose chunk was lost with `accept-loss`

- **Found by:** A model, from a tester's lead, on real processes.
- **How it showed:** One of two groups continued empty. Three of eight chunked objects were still listed, and each get failed
  with exit code 5, while `scrub --wait` exited with 0 and the health was `ok`. Deleting them worked.
- **Cause:** The manifest and its chunks are in different groups. A scrub compares the replicas of one group, and follows no manifest.
- **Test:** `test_scrub_reports_an_object_whose_chunks_were_lost` in tests/cluster/test_losses.py, and tests/s3/test_lost_chunks.py.

## Options

The costs are estimates for 2.5 billion objects in 65,536 groups, with one lost group.

| Option | Cost | Verdict |
| --- | --- | --- |
| Read every chunked object, as the manual said | Every byte of every large object | Weeks. |
| A pointer from each chunk to its manifest | A format change | The pointers are lost with the chunks. |
| Each primary follows its manifests in every scrub | A request for each chunk, every week, in clusters that never had a loss | It also needs a place to store and page the names. |
| A job in the reclaimers, and a warning of the monitors until it ends | A state for each group and loss, in reports, the monitors' log and rebuilds | The fastest, because every node scans. It is a new protocol for an event that an operator starts by hand. |
| **The command scans the index, and asks only for chunks that a loss can affect** | One row for each object, and a request for one chunk in 32,768 | Chosen. No server changes, and no state. |

## Design

A chunk's key, and so its group, follows from its manifest. `picket check-chunks` scans the object rows of 32 groups at a time. It
asks for a chunk only if the chunk's group or the manifest's group has a loss in the map. The second case was not in the bug report: a
group that continues from an old copy brings back a manifest whose chunks were reclaimed in other groups. A missing chunk counts only
if the manifest has the same version afterwards.

`scrub --wait` runs the same check whenever the map records a loss, which also covers `node lost` and rebuilds of the monitors. The map
never forgets a loss, so no flag can be cleared too early. The price is that every later `scrub --wait` of that cluster scans the index
once more. The monitors know nothing about objects, so the health [reports the loss until a check passes](health-ok-beside-lost-chunks.md).

With 300,000 small objects in 64 groups on three nodes of one machine, the command took 0.22 to 0.24 s in three runs, at a load
average of 20 on 32 cores. At that rate 2.5 billion rows take about half an hour. Chunked objects add requests, which were not timed.
