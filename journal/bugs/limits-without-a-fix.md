# Open: five limits that were examined again

Earlier reviews by models found these. Each has an expected failure.

## `s5cmd sync --delete` empties its destination after a failed listing

The deletes are valid, signed requests, and the destination may be another store or a local directory, which Picket never sees. In an outage, the
only answers to the listing are an error, a wrong listing, or none, which the client turns into an error. So no server can prevent it.
[Two attempts](s5cmd-sync-and-control-characters.md) failed. Test: `test_s5cmd_sync_keeps_its_destination_after_a_failed_listing`.

## An abandoned S3 write replaces a later one, if no close arrives

Take two executions. In one, a client sends a put, loses power, and the link delays the last byte. In the other, the client is alive and slow. The gateway
receives the same bytes at the same times, and S3 requires the second put to succeed and win. So it wins in the first too. Refusing every put that
another write has overtaken would fail ordinary concurrent puts, and their retries would win instead. A writer that needs the order sends `If-Match`.
Test: `test_write_of_a_silent_client_replaces_no_later_write`.

## A writer with a slow clock dates its version in the past, so `restore --time` can select it

A version's time is the earlier of the writer's and the nodes'. A writer that is an hour behind correct nodes sends the same messages as a correct writer
beside nodes that are an hour ahead. Trusting only the nodes would fix the first case, and in the second would put every later time of the group into the
future, for good. The present error is the smaller one: the time is never before the group's previous write, and it ends with the clock's repair.
A fix needs a trusted clock, or a restore to a position in each group's log, which is a feature. No fix was built.
Test: `ModifiedTimeTest.KnownIssueWriterWithASlowClockDatesItsVersionInThePast`.

A restore also undoes the deletes that were intended. Nothing that is stored tells them from wrong ones; a prefix, `--until` and `--dry-run` bound it.

## A writer and most nodes with fast clocks date later objects in the future

That looks exactly like [one backup with a slow clock](future-modification-times.md), so no rule is right for both. Letting times decrease afterwards would give caches
a wrong 304. Test: `ModifiedTimeTest.KnownIssueWriterAndMostNodesWithFastClocksAffectLaterObjects`.

## A lookup trusts an index that lacks a row

RocksDB's block checksums cover what a disk does to the index. What remains is a bug in RocksDB or a memory error, for which no trigger is known. A fix exists, and
was not built: every "not found" and every listing page would need a second replica's answer, or rows that name their successor. The first doubles the
index reads of those calls, and the second is a new format.
RocksDB's own protections were tried, and do not help. A test program flipped one bit of 100 keys in its memtable, and of 100 in its
block cache. RocksDB 7.8 answered all 200 lookups with "not found", also with `memtable_protection_bytes_per_key`, `protection_bytes_per_key`, `paranoid_file_checks` and
`detect_filter_construct_corruption`. So an uncorrected memory error would be a trigger. A scrub finds and repairs an index that lacks a row. Test: `CheckedIndex.KnownIssueLookupDetectsAMissingRow`.
