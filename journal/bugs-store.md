# Bugs that tests found in the store

## Surplus spare segments stayed for minutes

- **Symptom.** `CompactionBoundsSpaceAndKeepsAnUnappliedEntry`: 129 MB of files for 6 MB of bodies,
  60 s after the last write.
- **Cause.** A busy store kept up to a checkpoint interval of recycled files, whatever the segment
  size, and an idle one removed only one of them for each probe.
- **Fix.** At most six spares are kept, and the surplus is removed without pause.

## The segment for an oversized record was removed before its use

- **Symptom.** After that fix, `BodyLargerThanASegmentGetsItsOwn` never finished.
- **Cause.** The new file was the last spare and over the limit, so it was removed at once, and then
  created again.
- **Fix.** After a spare is added, none is removed until the next probe.

## A full file system stopped deletes, and then start-up

- **Symptom.** `store_benchmark` on a 64 MiB tmpfs that another file had filled: deletes stalled, and
  the next start failed with `No space left on device` on RocksDB's manifest. The simulated disk
  could not show this, because its index takes no space.
- **Cause.** Three things. The first flush removed the whole ballast file. The store then created a
  segment in the space that this freed. And RocksDB's automatic recovery from ENOSPC waits for room
  for a whole memtable and refuses `Resume()` meanwhile, while the store frees segments only after a
  flush.
- **Fix.** The ballast shrinks in steps, keeps 1 MiB for opening, and grows back. The store leaves
  the index a reserve, and gives up spares while that is short. Automatic recovery is off. Six rounds
  of filling the file system, crashing, starting and deleting then passed.

## Compaction moved its own output forever, and starved appends

- **Symptom.** Seed 33 of `NeverHidesDamage` used 160,000 segments and never finished an append.
- **Cause.** With one body in each frame, padding alone exceeded the allowance for garbage. Copies
  had just been given priority over entries when compaction is behind.
- **Fix.** Entries keep every third frame. After 16 passes that set no new low of garbage on an idle
  store, compaction pauses. `CompactionStopsWhenOnlyPaddingIsLeft` covers it.

## Two failed reads discarded a body (found by review)

- **Cause.** Any read error that repeated once counted as damage. EMFILE can hit all replicas at once.
- **Fix.** An error counts only if another block of the same file is readable.
  `ReadErrorsOnAWholeFileDiscardNoBody` covers it.
