# Each lifecycle takeover delayed expiry

- **Bug:** Promise L4. A tester (a model) found it by reading the code.
- **Symptom:** In the simulator, with the gateway replaced every 4.9 intervals, objects outlive the documented lateness.
  They expire later, and never early.
- **Cause:** A gateway adds to a record's clock only the time since it first read that version of the record. The time from
  the previous owner's last write to that read, about one interval, is omitted at each takeover.
- **Fix:** The record has readings of three nodes' monotonic clocks, taken after its own clock was set. A gateway that
  first reads a version probes those nodes, and adds the smallest difference among those with the same boot id, less the
  drift margin. That time also counts towards the takeover's delay, so gateways that live for under four intervals make progress too.
- **Tests:** `LifecycleTakeoverTest.ObjectsExpireNeitherEarlyNorLate` and `LifecycleTest.OutdatedClockSamplesDeleteNothingEarly`.
- **Cost:** Three probes for each record and round, and two fields in the record. Time without any gateway now counts
  towards an age. The gap is still omitted if all three nodes are down or have restarted within it.

These fixes were rejected:

| Fix | Problem |
| --- | --- |
| Take the gap from the record's modification time | A wrong wall clock could expire objects early. |
| Count from an earlier version that the new owner saw | It has the same lag, and checkpoints of a frozen owner would age too fast. |
| Write and poll the clock several times in an interval | It only shrinks the gap, and needs a second, small record: the present one can have 10 MB. |

The same tester noted that a rule that is removed and stored again within one interval keeps its ages. That is no bug: a
checkpoint states that versions existed at a time, whatever the rules were
(`LifecycleTest.RuleThatIsRemovedAndStoredAgainDeletesNothingEarly`).
