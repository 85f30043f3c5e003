# Open: a backup that resumes during an outage of the monitors stays down

Found by a tester (a model).

- **How it shows:** A backup is paused and marked down, the monitors lose their quorum, it resumes, and the other backup fails. The group refuses
  requests although two members reach each other.
- **Cause:** Only the monitors mark a node up, and a primary uses no member that is marked down.
- **Why it stays:** S15 (b) lets two members peer without a third that is marked down, because it has acknowledged nothing since. If it could, a
  later peering might lose a write that only it and a rolled-back disk held. Without that rule, one reboot beside a dead node would stop a group.
- **Test:** `Losses.KnownIssueBackupThatResumesWithoutMonitorsCompletesNoQuorum`.

## The two executions (K49)

B is marked down, and P and C hold the entry that records it. The monitors then lose their quorum. Call P's disk at that moment D.

| Step | Execution A | Execution B, if P could use B |
| --- | --- | --- |
| 1 | C is cut off. B stays down. | C is cut off. B resumes, and P and B acknowledge a write X. |
| 2 | P loses power. | P loses power, and its disk is restored to D. B fails. |
| 3 | The monitors return, and P and C peer. | The same. |

At step 3, P, C and the monitors hold the same bytes in both. In A they must serve, and in B that loses X with one old disk. So either step 1 of B or step 3 of A has to wait.
A needs only a dead node and a reboot, and B needs two failed nodes during an outage of the monitors, so B waits.
