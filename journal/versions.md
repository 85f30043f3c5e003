# Versions below the gateway

## Problem

A delete or an overwrite was final, so one bad deploy lost everything since the last backup. Two parts of the code would
also have lost old versions silently. Compaction, recovery and snapshots found a body by its key alone. The sweep of
a multipart upload's unused parts looked only at the current manifest. With either rule weakened, a test now loses a version
(`find_body_by_key_alone`, `reclaim_ignores_history`).

The layout is the design's: the current row stays where it was, and older rows move to a key space of their own.

## Who resolves the removal of a version

| Option | For | Against |
| --- | --- | --- |
| The index batch, on each replica (the design) | The primary needs no lookup. | The reply is sent before anything knows the outcome. A conditional delete could not say that it did nothing, a removal could not say that it removed a marker, and a retry could not get the same answer. A replica whose scan omits a row would promote another version than its peers. |
| The client: list, then write conditionally | No new logic in the primary | Two round trips, and a key without a current row has no version to condition on |
| The primary, from its index and the unapplied entries | No wait | A second implementation of the rules, over a window of rows that can run out |
| **The primary, once the key's entries are applied** | Exact results. Replicas do only point lookups. | One such write at a time for each key. It needs the primary's own disk. |

Only the last was built. The first fails the counterexample in its row: the access log would report expiries that did not happen.

The lookup counts only if no entry of the key follows it. That is the safety rule (`version_write_ignores_log`). Alone, it
would let a stream of puts starve a removal, and n concurrent removals of one key would need n² lookups. So the write also locks its key.

## What the design omitted

- **Reads by version.** The design made them a listing and then `READ_BODY`. Finding the null version that way takes two scans, which a move
  can fall between. They are ordinary reads instead, whose key names the version. That is one round trip, and witnesses, hedges and relays apply unchanged.
- **Tags and two backups.** The design made backups refuse only while a change is unapplied. A lagging backup and a current one then
  agree on the version and differ in its tags. They now compare the entry that last changed the row.
- **A deposed primary's body.** A read that was fetching a large body accepted an unconfirmed reply with the same version, which used to imply the same
  record. It returned old tags. The random seeds did not find this; reading the code did, and `Versions.BodyFromADeposedPrimary` failed before the fix.
- **Retries.** Whether a put got an id depends on the bucket's state at its entry, so the table of request ids stores that.
- **The index's journal.** The design admits every expiry and version delete on a full disk. Markers and promotions write whole rows, and the journal has room
  for a quarter of the tables. Once it overflowed, no delete could free space. They are refused while the primary's journal is short. A backup's is not known to it.
- **A rebuild of the monitors** reset each bucket's record to its name and time, which would have turned versioning off even with a current map.
  History alone is not enough evidence either, so the bucket's totals also count current objects with an id. A tester (a model) then showed
  that a cold bucket has neither, and that its next overwrite was final. My first answer had been a sentence in the manual. Enabling now also puts one record.
- **Listings after removals.** Each table's scan stepped over all removed rows up to the end of the prefix. After a million markers were removed, a
  listing of a million keys took 112 s. A table's scan now ends where the page does.

## The model

A search for a linearization of a stack is exponential in the writes with unknown outcomes, because every subset gives another stack. The
simulator's model reads the order of the writes from the request tables that nodes write, and computes everything else itself.
Its first fault was its own: after a split, it took the sibling's record of an entry for the write's outcome.

Of the twelve weakened rules that were first tried, 300 seeds detected nine, the last at seed 61. Two others have scenarios. The third, which made a reclaim record
for a noncurrent object, loses nothing, because the reclaimer searches the history too. It was deleted.

## Measurements

`tools/measure_versions.py` ran three times, alternating with the last commit before versions. Runs marked * lost 56 to 176 s of CPU to other tenants.

| | Before | Off | Enabled |
| --- | --- | --- | --- |
| 25,000 overwrites a second, p99 in ms | 62*, 3.01, 3.07 | 49*, 2.75, 3.01* | 68*, 3.46, 4.48* |
| The nodes' CPU, s | 58.5*, 55.2, 56.2 | 63.4*, 55.0, 55.5* | 70.6*, 61.5, 65.5* |
| A page of 1,000 keys after 100 overwrites of each, median in ms | 10.8*, 6.5, 6.4 | 9.5*, 5.5, 9.0* | 36.9*, 10.2, 12.8* |

A bucket without versioning is no slower. Both targets for a bucket with it, 5% and 10%, are missed.

- Every write of that load is an overwrite, which adds a lookup and a row. A put of a new key does neither, and was not measured by itself.
- My first guess for the listings was the number of RocksDB's tables. A profile showed segment compaction instead: with bodies of 128 bytes, all
  old versions are live and are copied. On a busy machine with 3 nodes, that lasted 47 s. After it, the same listings took 3.18 s of CPU against 2.70 without versioning,
  and after a restart 1.57 and 1.25 s against 1.03. The rest of that gap is not explained. The tool should wait for compaction to end.
- The removal of a version costs the nodes about 330 µs of CPU, against 100 µs for a put. It forces an index batch and scans the key's newest rows.
