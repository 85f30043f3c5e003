# A gateway that was frozen with its reference node accepted a revoked key

- **Bug:** A variant of K38. Found by a model that read the fixes for 0.4.0. Reproduced in the simulator only.
- **Symptom:** The hosts of a gateway and of one node were frozen with their clocks, and a key was revoked. The key worked
  for up to 3 s after both resumed. Before the import of 0.2.0's documents, a freeze of the gateway alone kept a deleted
  policy in force for 2 s.
- **Cause:** A request was admitted by the clock of one reference node. The objects of 0.2.0's documents were cached by
  the gateway's clock.
- **Fix:** No clock admits a request. After its arrival, a quorum of nodes must answer without a newer map, and the keys
  must be those of the gateway's map. A quorum is a majority, or three nodes in two racks (any three, if there is one
  rack), so more nodes still add capacity. The monitors confirm a withdrawal only once no quorum lacks its map, or every
  gateway has it. Before the import, each batch of requests reads the document's object.
- **Why a confirmation can fail:** A gateway that is frozen and cut off with a quorum sees what it sees in an outage of
  the monitors, through which it must serve. The monitors cannot tell that from the crash of the same hosts.
- **Test:** `LeaseTest.GatewayThatWasFrozenWithAProbedNodeAcceptsNoRevokedKey`, `ProbeQuorumTest`,
  `SingleRackQuorumTest`, and `DocumentImportTest.FrozenGatewayUsesNoPolicyThatWasDeletedBeforeTheImport`.
- **Cost:**
  - Three probes instead of one for each batch of requests, or two with three nodes. The slowest decides, for up to 5 ms.
  - After a change of a key or document, requests wait until their thread has loaded it.
  - While a gateway and a quorum are both down, a withdrawal is stored but not confirmed, until `picket gateway forget`.
    The failure of one rack with its gateways does not cause that, unless the monitors have all restarted since, or
    the nodes of the other racks.
  - Gateways ping every monitor each second, not every 5 s.

`tools/measure_gateway_overload.py --duration 5` ran in turn with three builds, at load averages of 12 to 75 on 32 cores. These
are the medians, in requests a second. Runs of one build differ by up to five times.

| Check | 4 KiB, 64 callers (6 runs) | 4 KiB, overload (6 runs) | 1.2 MB, overload (3 runs) |
| --- | --- | --- | --- |
| None | 25,800 | 19,700 | 730 |
| One node's clock | 22,500 | 21,600 | 800 |
| A quorum | 19,000 | 18,700 | 820 |

In the two busiest rounds, the quorum's goodput with 4 KiB was about half of that without a check. In the other four it was 88 to
108% of it. The cause was not traced.
