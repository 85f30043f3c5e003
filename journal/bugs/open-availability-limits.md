# Open bugs of full disks, failure detection and recovery

The project's earlier work, by models, recorded them. None is
fixed. In their scenarios, no write is lost, no answer is wrong, and the cluster converges once the fault ends.

The scenarios are in `tests/simulation/scenarios/known_issues_test.cc`. Each had the same result with seeds 1 to 40.

| Bug and test | Symptom | Cause | What a fix needs |
| --- | --- | --- | --- |
| K26, `DeletePassesABodyThatTwoMembersCannotStore` | Two disks fill just before a large put. A later delete in that group times out. | Entries commit in order, and this one is on one disk. | An entry that cancels another, which changes S4; see [full-disks.md](../full-disks.md). |
| K43, `RecoveryWindow.RecoveryKeepsTheLatencyOfASlowSharedDisk` in `node_test` | In five seeds of the model, PUT p99 rises from 17 to 20 ms to 41 to 230. | A put waits behind whole bodies of 4 MiB; see [recovery-window.md](../recovery-window.md). | Smaller units of recovery, or priorities at the disk. |

## Attempts for K26

Each ran once, in that test's scenario.

| Attempt | Result |
| --- | --- |
| The full backups store the entry without its body, before it is committed | The put and the delete succeed. But the put is acknowledged on one disk, and a get fails once that node stops. |
| The primary leaves the group, so that the backups may continue without the entry; simulated by a kill | The delete still fails. |
| The primary restarts | The delete still fails. |

So the entry must be canceled by one that the backups can store while it waits, which is a new rule of the protocol.

## Not reproduced: heavy puts delay the recovery of large bodies (K34)

In `HeavyPuts.LeaveRecoveryOfLargeBodiesItsFloorRate`, a closed loop of 1 MiB puts saturates links of 10 MB/s. An empty node
recovered 64 MiB in 10.7 to 15.2 s over 40 seeds, where the floor rate allows 32 s. The simulated disk has no bandwidth limit,
so this says nothing about a saturated disk.
