# A host that stalled, or a lossy link, kept its primary roles

- **Found by:** Models, in runs on hosts. One host lost half of its CPU time for 30 s and was not demoted. A link with 10% loss kept its roles for over 3 s.

| Cause | Fix | Test in `StallingHostTest` |
| --- | --- | --- |
| A rise of the cluster's load by 20% excused the stalls of each node with a queue for 30 s. | Only the node's own extra load excuses them. | `TheShareOfAFailedZoneExcusesNoStall` |
| A new leader's averages of the load began at zero, so each election was such a rise. | They begin with the first report. | `AnElectionExcusesNoQueue` |
| A second counted with 150 ms at most, so no node could reach a limit that noisy peers had raised above that. | The cap is a multiple of the limit. | `AnOutlierIsDemotedAlthoughEveryHostStalls` |
| The first 5% of the nodes took the slots for mild outliers, and could take those that a slow disk needs. | Hosts that stall have three times as many slots, and take none of another cause. | `HostsThatStallHaveMoreSlotsAndTakeNoneOfADisk` |
| The late messages of noisy hosts raised the number of outliers that a lossy link needed. | Round trips that are late for 2 s without a gap need no more than in a quiet cluster. | `ALossyLinkIsDemotedWithinThreeSeconds` |

The first two runs were not traced: these causes showed in the simulator and in later runs on hosts. Among 60 simulated hosts that stall, six lossy links in turn
lost their roles after 2.3 to 3.3 s before the last fix, and after 2.3 to 2.8 s with it. [stalling-hosts.md](../stalling-hosts.md) has the other measurements.
