# Open: the return ignores lifecycle rules that changed during the failover

- **Found by:** A model tester of the unreleased return by versions.
- **How it shows:** A rule that only the first site still has expires an object, and `apply-deletes` repeats that at the second. A rule that the
  second site has since removed makes an expiry look like a delete, or hides a delete.
- **Cause:** The command reads only the second site's present rules.
- **Possible fix, not tried for lack of time:** Leave a key undecided if a rule of only the first site may have expired it. Record the epoch of the
  second site's rules in the failover point, and keep an epoch for deleted rules.
- **Expected failures:** `test_rule_that_only_the_first_site_still_has_deletes_nothing` and `test_expiry_by_a_removed_rule_deletes_no_unsent_upload`
  in tests/s3/test_unsent_changes.py.
