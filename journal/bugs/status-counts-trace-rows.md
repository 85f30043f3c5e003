# The status counted the traces of destroyed versions as objects

- **Found by:** A model tester of the [trace rows](../removal-traces.md). No release had it.
- **How it showed:** After 1,400 keys were purged and their bucket deleted, the status said "0 buckets; 4188 object copies in 0 B".
- **Cause:** A trace is an object row, and the table's totals count every such row.
- **Fix:** A table's totals and a scrub's scan also count the traces, and the reports subtract them. The index checks keep the full count.
  Traces need feature version 6, so no older table has any.
- **Cost:** One more field in a table's row, which is absent without traces.
- **Test:** `test_purged_key_counts_as_no_object`.
