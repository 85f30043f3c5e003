# A node that stopped after the monitors booted unverified

- **Id:** K47
- **Found by:** A tester (a model), who stopped hosts with a node and a monitor each in turn.
- **How it showed:** The last nodes found no quorum for their stop records. After the reboot, their groups waited for an absent member.
- **Cause:** Only the monitors stored stop records (S14).
- **Wrong guess:** [An earlier entry](orderly-stop-of-cluster.md) called this unfixable, because the record must lie outside the disk that it vouches for. Only the fact that no
  later boot has served must lie outside, and every boot reply already has it, as `previous_boot_id`.
- **Fix:** If no monitor confirms the record within 1 s, the node stores it with its boot record. It counts if it is of the previous boot, and the monitors have not been
  rebuilt since. Rebuilt monitors may have forgotten a later boot.
- **Tests:** `OrderlyStop.NodeThatStopsAfterTheMonitorsBootsVerified`, which was the expected failure, and `GroupActivatesWithoutAThirdNodeAlthoughTheMonitorsStoppedFirst`.
  The two `RecordOn...` scenarios fail under `trust_any_stored_stop` and `trust_stored_stop_after_rebuild`. The Spin model needed no change: its stop record
  counts for the next boot only, and only for the same log, wherever it is stored.
- **Cost:** Such a stop takes one more checkpoint, or 5 s more if the disk hangs or is full. Release 0.5.0 ignores the record.
