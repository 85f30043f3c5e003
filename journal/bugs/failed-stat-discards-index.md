# A failed stat() during a start discarded an intact index

Bug: t9-6. Found by a tester (a model).

## How it showed

With EIO injected into one `stat()` of a table, the node moved its index to `index.damaged`.

## Cause

RocksDB's `DBImpl::CheckConsistency()` reports every failed `stat()` as corruption.

## Fix

That report counts as corruption only if a table does not exist. Any other cause fails the start, and changes nothing.

## Tests

`test_failed_stat_of_a_table_keeps_the_index`. `IndexCorruptionTest.MissingTableIsCorruptionOnlyAtAStart` covers the missing table.

## Cost

None.

A second tester (a model) found the same in the scrub of the index's files: `VerifySstFileChecksum` takes a failed `stat()` for an empty table.
That verdict now counts as an I/O error. `test_failed_stat_during_a_scrub_keeps_the_index` failed before, and the tester's case passes.
