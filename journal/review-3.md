# Review of the changes since 622862f

A reviewer who wrote none of the code read it for lost writes, stale reads, writes applied twice, erased last
copies and permanent unavailability, also during an upgrade. The reading ended at cba914d.

## Findings

| Severity | Execution | Test | State |
| --- | --- | --- | --- |
| High | A write applied twice in an upgrade. The new client relied on origins, which a primary of 0.2.0 ignores, and the manual restarted gateways first. A put is applied, its reply is lost, the gateway is frozen for 40 s, and the key is deleted. The resent put then restored the object. The client of 0.2.0 had caught this. | `FrozenClientInUpgrade.*` | Fixed |
| High | A rebuild erased last copies. It linked bodies by a scan of the table whose scans are short, while the other two members held only metadata. That takes a lost disk as well, but the bodies were intact. | `CheckedIndex.RebuildErasesNoLastBody` | Fixed |
| Medium | A restart forgot a failed index check. Health was `ok`, and until the next scrub the replica counted as a copy and could become the primary. | `CheckedIndex.FailedCheckOutlastsARestart` | Fixed |
| Medium | One put with attributes just under 16 KiB stopped its group. The primary added the modification time, and the backups dropped the entry at every retransmission. The library's limit of 8 KiB keeps it from sending such a put. | `Admission.AttributesOfTheLargestSizeAreReplicated` | Fixed |
| Low | A table was dropped by a short scan, so its remaining bodies outlasted `store_erase_time_ms`. | `CheckedIndex.ReplicaWhoseEveryScanIsShortIsRebuilt` | Fixed. A row that the snapshot lacks too is only logged. |
| Low | `accept-loss` could choose a copy with a failed check, whose scan then replaced its checksum, and the other copies were erased. | Found by reading | Fixed: every other copy is kept |
| Low | If a writer and its primary both have a clock that is far ahead, as on one host, every later object of the group has a `Last-Modified` in the future. | None | Open |
| Low | A client that was frozen sends its first write on a dead connection, with an origin from before the stop. In a group that has had writes since, every retry is refused, and the outcome is unknown. | None | Open |
| Low | A read that waits behind another read of its key has no timer, and can end after its own deadline. | None | Open |
| Low | Eight settings were removed, and a server refuses a file that has one. The changelog named one. | None | Fixed in the changelog |

The three faults in S21 had one cause in the tests. RocksDB's bug shortened every scan, but the scenarios and the
seeds shortened only those of snapshots. The seeds still do.

Two fixes were tried for the first finding. Limiting retries on the first primary's clock costs no availability,
but leaves the hole open after a change of primary. So below feature version 3, any other primary gets a deadline
that has passed, and only reports a logged result. A crash then fails the writes in progress, so gateways are now
upgraded last. The upgrade test still starts with a new gateway, and passed four times in four without an error.

## Suspicions that were wrong

- A write that may have taken effect is never refused by the client's limiter, because it waits as a continuation.
- A shared read never joins a read that was sent earlier, and a relay answers only reads that arrived before its stamp.
- A body that a full disk omits is committed without this replica, so two others hold it.
- Former members are asked for bodies by node, so replacing an entry by another incarnation loses no source.
- Lifecycle rules use no modification time, so a primary with a slow clock expires nothing early.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| `LostNode.ReturnsWithTheOnlyCopy…` | Yes. The erasure now takes a round trip to the monitors, and 1 s bounds it. |
| `FrozenClient.*` | Yes. The assertions are unchanged, and the added put makes the id expire. `…IfItsFirstProbesAreDelayed` holds probes that no client sends any more, so it now tests only a freeze with a failover. |
| `RequestTable.*` | Yes, but every record had the same time, so the rule about the successor's age had no unit test. It has one now. |
| `WriteTest.OverloadedNodeGetsFewRetries` | **No.** The rate fell tenfold, and the limit rose from 11,500 to 13,000 requests. With the old rate, the client sends 13,979. |
| The calibration in `capacity_seed.cc` | **No.** The hot keys now count toward the utilization, which lowers the load: 9% fewer calls in seeds 1 to 40. It does match the plan's "85% busy". At 5f4e2a5, seeds 20, 24, 33 and 34 failed with it, and 1, 20, 24 and 34 with the old one. |
| `HotKeyTest.IsPacedOnlyWhileItsNodeIsBusy` | It tests another design. An idle node now gets over 1,500 of 2,000 reads, where the limit was 250. |
| `LargeReadTest.HotPhotoUsesTheLinksOfAllItsReplicas` | Slightly weaker. It counts the bodies sent, duplicates included, in place of timely reads. It now also allows no failure. |
| `LinkTest`, `UncommittedWrite.ReadDoesNotShare…` | Yes. Without sharing they keep their executions. `LinkTest` therefore does not run the default settings. |
| The other changes of 221785d | Yes. They follow a removed setting or the probes' new tags, or state the same limits as fractions. |

## What was read

The whole difference in `src/group` and `src/map`. In `src/store`: the tables, snapshots, checks, sequencer, log
and space accounting. In `src/node`: relays, routing, boot, strays and staged bodies. In `src/monitor`: losses,
strays, membership, boots, rebuilds and the choice of primaries. In `src/client`: writes, reads, shared reads, the
cache and both windows. In `src/disk`: the ballast and unreadable sectors. 5,000 seeds from 700,000 passed at b3a003c.

## What was not read

`src/gateway`, `src/net`, `src/raft` and the command line; the health model (`health_evaluator`, `stall_detector`,
`delay_tracker`, `peer_watcher`); most of `document_commands.cc`; the parser of RocksDB's table footers; and the
caveats in `docs/`, apart from those in `guarantees.md`. `node_clock.cc` was read, but its arithmetic was not derived
again. No server of 0.2.0 was frozen: the scenarios imitate one by a weakened rule. Older directories were checked
only by reading the code that opens them.
