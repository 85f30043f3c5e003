# A crash during a node's start counted as a power loss (replication-2)

**Found by** a tester, which is a model.

**Symptom.** A node was killed between the monitors' boot reply and its first answer. All its replicas then booted
unverified, so a later failure of one other member stopped their groups until that member returned.

**Cause.** The marker and the stop record count only for the boot that follows their own. The monitors counted every
granted boot, also one that had never served.

**Fix.** The marker holds a random start token, which a process clears before it serves. A boot request with the token
of the previous one proves that the previous process used the same marker and never served. The monitors then keep
`previous_boot_id` and the stop record. A disk may hold the boot record of such an attempt; any evidence of a rollback is
durable before that record.

The suggested fix compared only the last nonce. It fails after two crashes, and it would trust an old marker after the
disk had served on another host.

**Tests.** `Restarts.MarkerOutlastsCrashesDuringAStart`, `OrderlyStop.RecordOutlastsCrashesDuringTheNextStart`, and for
safety `Restarts.CrashDuringAStartHidesNoRollback`.

**Cost.** New fields, used from feature version 4. A kill within the microseconds in which the marker is rewritten still
leaves no marker, which is safe.
