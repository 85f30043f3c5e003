# One slow write changed a client's later writes for ever

A model tester suspected it from reading a62058ad. A minute after a write of 900 ms, the client still did not report a late write to the backups.

The peak write latency, which also delays resends, decayed only with each write. It now also expires 10 s after the last write that reached it.
The cost: a client that writes to a slow node less often than that resends as it does for its first write.

Test: `SlowWrite.DoesNotPreventReportsAMinuteLater`.
