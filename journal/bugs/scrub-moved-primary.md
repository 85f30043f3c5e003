# A scrub did not follow a moved primary (K34)

- **Found by** a model, during earlier work on the simulator.
- **Symptom.** A group whose primary changed before its comparison was skipped. A periodic scrub left it
  uncompared for another week.
- **Cause.** Only a primary can compare, and a node gave up a group that it no longer led.
- **Fix.** The former primary sends a `Comparison` request to the current one.
- **Tests.** `CheckedIndex.ScrubCountsAGroupOnceWhosePrimaryChanges`.
- **Cost.** A new message, from feature version 4. Below it, such a group is still skipped, and reported as
  such.
