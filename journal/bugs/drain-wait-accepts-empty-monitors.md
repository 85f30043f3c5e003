# `node drain --wait` succeeded while empty monitors waited for a rebuild

- **Id:** t18-5
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** The monitors were replaced during the wait. The command exited with 0, and the node still held 8
  replicas.
- **Cause:** Empty monitors return a status without nodes, in which no node holds a replica.
- **Fix:** The wait ignores a status of epoch 0, and continues after the rebuild. The other waits were read for the same
  mistake: `status --wait` and `local up` require groups, and empty monitors refuse the queries of `scrub` and
  `ok-to-stop`.
- **Test:** `test_drain_waits_through_a_rebuild`.
- **Cost:** None.
