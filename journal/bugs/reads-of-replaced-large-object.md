# Reads of a large object that was replaced often timed out (workload-3)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** 48 of 49 GETs of a 100 kB object failed, which was replaced 30 times a second, 90 ms away from the
  reader.
- **Cause:** A shared or restarted read asked for the version, and for its body in a second round trip. By then no node
  had that version, and the read started again in the same way.
- **Fix:** After such a miss, the read asks the primary for the version and the body together.
- **Test:** `LargeReadTest.ObjectThatIsReplacedInEveryRoundTripCanBeRead`.
- **Cost:** None.
