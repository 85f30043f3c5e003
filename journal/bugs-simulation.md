# Bugs that the simulator found

Seeds belong to the commit that they ran on, so each bug has a scripted test. Those named
`Regression.*` are in `tests/simulation/scenarios`, and each was seen to fail without its fix.

| Promise | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| P5 | 14 of the first 3,000 seeds: a wiped node stayed down. | As a retired member it sent no heartbeats, but its peers still accused it. | Watching is mutual, in any incarnation. | `Regression.WipedNodeIsNotAccusedWhileItWaitsToBecomeALearner` |
| P1, P2 | Acknowledged writes vanished. | The primary chose a log, its holder rebooted without its index, and the primary rebuilt itself from the empty successor. | A peering reply is dropped when its process ends. | `Regression.PeeringDoesNotCopyFromASourceThatRebootedWithoutItsIndex` |
| P5 | 2 of 10,000: peering copied a log for ever. | Each request named the commit position, which a batch of already known entries did not advance. | It names the last matching entry. | `Regression.PeeringCopiesPastEntriesThatThePrimaryAlreadyHolds` |
| P5 | 1 of 15,000: a snapshot was offered and abandoned for ever. | The receiver's tail diverged, its commit position was below the source's trimmed log, and the snapshot's last entry lay between the two. | The logs match from that entry. | `Regression.SnapshotWhoseBaseIsInTheLogEndsADivergence` |
| P5 | 1 of 15,000: a dead, out node kept a replica, and no move was due. | Placement replaced only one of a group's two invalid nodes. | It revisits moved groups. | `PlacementTest.EmptiesEveryNodeThatIsOutInOneRun` |
| P5 | Up to 15 of 8,000, once monitors were replaced: a node or client never reached the leader. | Only the leader gave out addresses, so a new leader's own address was out of reach. | Every monitor names the leader's address. | `Regression.AbsentNodeAndClientFindALeaderThatWasAddedMeanwhile` |
| P5 | 1 of 8,000: a move waited for a dead node that stayed up. | A former member has no peers to accuse it, but did not count as peerless. | It does now. | `Regression.DeadFormerMemberIsMarkedDown` |

Six of the seven are liveness bugs, which only the demand for convergence exposes.

## False alarms

Each was a defect of the check, and was fixed without narrowing the faults.

- Replicas were compared before a store had counted its missing bodies, or while a delayed write arrived.
- The final reads came 64 at a time, to nodes whose seed allowed 8, and were refused as overload.
- A slow index, and a graceful stop, outlasted the end of the faults.
- Two scripts were wrong. One expected a failover without a majority. The other expected a burst of
  puts to fit as soon as one did, while compaction was still freeing space; it now requires three
  times as many puts, but lets them wait.

## Six of 100,000 seeds, with index checksums and origins

| Seeds | Fault | Fix |
| --- | --- | --- |
| 16571, 24255, 35980, 78019 | A primary with a failed index check never handed over. A backup behind its log kept reporting its position, which ended its wait for a snapshot, so the comparison waited for its scan. | A position behind the log's base no longer ends that wait. |
| 90127, 92804 | A stale read. A client's host was frozen for about a second, and the primary's for as long 260 to 280 ms later. The primary still held a clock sample from before the first freeze, so the two cancelled. | A request that lags restarts the sender's samples. |

A client's stop of less than 250 ms is not seen as a lag, and can still hide as much of the node's. Bounding each request by the
sender's previous request as well should close that. It was found by reading, and is not built.
