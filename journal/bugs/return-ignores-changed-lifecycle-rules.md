# The return ignored lifecycle rules that changed during the failover

- **Found by:** A model tester of the unreleased return by versions.
- **How it showed:** A rule that only the first site still had expired an object, and `apply-deletes` repeated that at the second. A rule that the
  second site had since removed made an expiry look like a delete, or hid a delete. The command exited with 0.
- **Cause:** It read only the second site's present rules.
- **Fix:** The monitors keep the epoch at which a bucket's rules were last replaced or deleted, and the failover point has the map's epoch.
  After such a change, any marker at the second site may be an expiry. A key that the first site lacks is deleted only if the second site has each
  rule that covers it. A removed marker now leaves a [trace](../removal-traces.md). Each key that this leaves in doubt is named.
- **Rejected:** The epoch of the last put would not do, because the manual has the operator put the rules after the failover. The type of the pending
  event would tell an expiry from a delete, but a key's oldest row replaces its later ones.
- **Cost:** An event's version has its interval's epoch, which may be months old. So a change of the first site's rules within that interval leaves
  every unsent delete undecided. Rules without an `ID` get a new one at each put, which counts as a change.
- **Tests:** `test_rule_that_only_the_first_site_has_or_had_deletes_nothing`, and the three that follow it in tests/s3/test_unsent_changes.py.
