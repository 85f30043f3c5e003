# Open: the status counts the traces of destroyed versions as objects

- **Found by:** A model tester of the [trace rows](../removal-traces.md). No release had it.
- **How it shows:** After 1,400 keys were purged and their bucket deleted, the status said "0 buckets; 4188 object copies in 0 B".
- **Cause:** A trace is an object row, and the table's totals count every such row.
- **Possible fix, not tried:** Count those rows separately. The index checks need the present total.
- **Expected failure:** `test_purged_key_counts_as_no_object`.
