# The first put of a client with an old map was refused as too old (t8-6)

- **Found by:** a tester (a model), on the programs of 0.4.0.
- **How it showed:** An idle client without monitors missed two changes of primary, 42 s apart. Its next put ended with
  `kOutcomeUnknown`, "refuses the write as too old", although the group was healthy.
- **Cause:** The first attempt went to the dead primary, with a clock sample from before the failure. It was never
  answered, so the write kept that origin, whose request ids the current primary no longer had. The refusal is right
  (S6): the primary cannot tell this write from one that was applied before its client froze.
- **Fix:** A client that for 5 s has heard neither the primary nor a monitor that names a leader probes the primary before a write's first
  attempt. An earlier attempt went by the age of the map, and so also delayed the writes of idle clients of a healthy cluster.
- **Test:** `Forwarding.FirstWriteOfAnIdleClientWithAnOldMapIsNotRefusedAsTooOld`.
- **Cost:** One more round trip for such a write.
