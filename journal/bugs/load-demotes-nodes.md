# Load demoted healthy nodes (K41)

**Found by** models: in the benchmark on 600 hosts, in capacity seeds, and in tests whose nodes were short of CPU.

| Cause | Fix | Test |
| --- | --- | --- |
| A backlog included the time in which the node, or its peers, could not run. One outlier sufficed. | Nodes report their timers' lateness. The leader subtracts the node's own, and that of a third of its peers. | `HealthyNodes.StalledLoopsDemoteNobody` |
| A primary sends each body twice, and only received messages counted as load. | A node that sends over 4 MiB/s, and 1.5 times as much as the median node, is busy. | `HealthyNodes.LoadOnOneGroupDemotesNoLink` |
| A disk with under 16 operations set its peers' limit with a median of 0. | It counts with its real median. | `HealthyNodes.LoadOnOneGroupDemotesNoDisk` |
| Idle disks set the limit of loaded ones. | A disk must also be an outlier among the nodes with a similar load. | `HealthyNodes.LoadedDiskIsComparedWithTheOtherLoadedDisks` |

**On real processes.** Six nodes took 100 puts of 100 KB a second for 20 s. About every 4 s, each was stopped twice for
100 to 200 ms. A node was demoted for its backlog in 4 of 5 runs before the fix, and in none of 10 after it. A first version
forgot a stall sooner than the wait that it had caused, and demoted a node in 1 of 5 runs. Sanitized nodes were not measured.

**Cost.** A timer of 10 ms while large bodies flow. On hosts that stall, a bad link needs a longer backlog. A node that
sends far more than the others is not demoted for its link. Nodes of earlier releases report no stalls and no sent bytes.

**Still open.** The queue delay and the round trips include a node's own loop on purpose, so that a weak host loses its
roles. They also demote a host that is only weak or stalling during a surge: `picket_simulator --capacity --seeds 120`
misses its limit of roles in three seeds, before and after this fix.

**An attempt that was not kept.** A node counted as busy with 20% more than its own usual load, whatever the others' load. That halved the
demotions in 120 capacity seeds, from four to two, and left the miss of latency in seed 34. But a node's usual load is frozen while it has a
queue, so a faulty link can then stay excused for as long as the load lasts. A node on a link of 5 Mbit/s kept its roles in 10 of 40 seeds,
not 8. `tests/cluster/test_corrupt_index.py` therefore still raises `slow_link_floor_ms` (K49).

Surges were fixed later, and that test has its default floor again: see [link-delays.md](../link-delays.md).
