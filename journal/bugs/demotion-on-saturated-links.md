# A healthy node was demoted while uploads saturated every link

- **Found by:** A model, in the events of `tests/cluster/test_saturated_links.py`, which keeps 48 uploads in flight to three nodes with 200 Mbit/s each.
- **How it showed:** In 16 of 16 runs one node ended demoted, because "large bodies waited on its link" longer than on its peers'. No request failed.
- **Cause:** A closed loop collects at one node. Only a load of 1.5 times the median excused its waits, and a full link cannot carry that.
- **Fix:** Each node reports the rate of its fastest link while that had unacknowledged bodies. A node whose load, in both directions, is 1.5 times the
  median of those rates has a full link of the usual capacity, which excuses its waits for 2 s. A lossy or narrow link carries far less than that.
  With real processes, 0 of 4 runs had a demotion, against 4 of 4. Without the 2 s, one simulated run of 20 had one.
- **Not chosen, on paper:** An excuse for any load above the median's: a lossy link carries the usual load, and so would be excused half of the time.
  An excuse by the surge that began the waits: the queue later drifts to another node.
- **Cost:** One field in the report. A faulty link that still carries as much as a healthy one can is not demoted for its waits.
- **Test:** `KnownOverloads.SaturatedLinksDemoteNoHealthyNode`, with 20 seeds.
