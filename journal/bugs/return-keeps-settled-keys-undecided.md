# Keys stayed undecided after the operator had made them equal

- **Found by:** A model tester of the unreleased return by versions.
- **How it showed:** The operator put the second site's object at the first, as `apply-deletes` advised. The command kept naming the key.
- **Cause:** Under an expiry rule, an older copy did not count as equal. Nor did an object of `picket put`, whose ETag derives from its version.
- **Fix:** Where the alternative is "undecided", equal bytes, metadata and tags suffice, with equal ETags if both objects store one.
- **Test:** `test_undecided_keys_are_settled_by_equal_objects_at_the_first_site`.
