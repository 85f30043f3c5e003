# Open: a backup that resumes during an outage of the monitors stays down

Found by a tester (a model).

- **How it shows:** A backup is paused and marked down, the monitors lose their quorum, it resumes, and the other backup fails. The group refuses
  requests although two members reach each other.
- **Cause:** Only the monitors mark a node up, and a primary uses no member that is marked down.
- **Why it stays:** S15 (b) lets two members peer without a third that is marked down, because it has acknowledged nothing since. If it could, a
  later peering might lose a write that only it and a rolled-back disk held. Without that rule, one reboot beside a dead node would stop a group.
- **Test:** `Losses.KnownIssueBackupThatResumesWithoutMonitorsCompletesNoQuorum`.
