# A node crashed after it had logged "stopped"

- **Found by:** CI, in `test_read_copy_saves_coded_bodies_that_the_group_has_lost` under TSan. Its output kept only the log after the report.
  The match's offset of 618 bytes fitted one sequence of lines: "stopped", then `ThreadSanitizer:DEADLYSIGNAL`.
- **Cause:** A completion that a worker pool had not delivered held an index snapshot, and so the RocksDB database. A node destroys its
  loop after its store, so RocksDB closed after its `Env` and its listener's state were freed. Scrubs and snapshot transfers could do this
  before; coding scans made it likelier. The last checkpoint is durable by then.
- **Wrong guess:** A data race, or a false report from the uninstrumented RocksDB. 291 starts and stops of an idle cluster showed nothing.
- **Fix:** The database's deleter owns the `Env` and that state.
- **Test:** `RocksDbStoreTest.SnapshotOutlivesItsIndex` ended with SIGSEGV before the fix. With two signals to three nodes during a scrub,
  4 of 40 clusters crashed before it, and 0 of 100 after.
- **Harness:** A failure now ends with a digest of the report, with frames that `addr2line` has named.
