# A listing believed a scan that ended early (K15)

**Found by** a model's review of the index checksum (index-checksum.md).

**Symptom.** If RocksDB ends a level early with an OK status, a listing omits keys. The one known trigger is
avoided by a read option, so the test turns that option off.

**Cause.** The table's checksum covers only complete scans.

**Fix.** The same iterator reads each range of a page again in reverse, and the hash sums of the keys must be
equal. A sentinel row after the range would prove nothing: the other levels continue, so the page has a gap and
still reaches the sentinel. A difference counts as an I/O error, which discards no index.

**Limit.** A wrong lookup, or keys that both directions omit, are still left to the block checksums and the scrub.

**Cost.** A listing iterates over its rows and tombstones twice.

**Tests.** `IndexCorruptionTest.ListingWithAShortScanIsCompleteOrFails` and `VerifiedScanOfAnIntactIndexSucceeds`.
