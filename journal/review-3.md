# Review of the changes since 622862f

A model that wrote none of the code read it for lost writes, stale reads, writes applied twice, erased last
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

## What the first part did not read

`src/gateway`, `src/net`, `src/raft` and the command line; the health model (`health_evaluator`, `stall_detector`,
`delay_tracker`, `peer_watcher`); most of `document_commands.cc`; the parser of RocksDB's table footers; and the
caveats in `docs/`, apart from those in `guarantees.md`. `node_clock.cc` was read, but its arithmetic was not derived
again. No server of 0.2.0 was frozen: the scenarios imitate one by a weakened rule. Older directories were checked
only by reading the code that opens them.

## Second part

Another model continued at 5772973.

| Severity | Execution | Test | State |
| --- | --- | --- | --- |
| Medium | An object stayed public. A gateway of 0.2.0 was silent for 12 s, so the documents were imported. It resumed, and answered `DeleteBucketPolicy` with 204 before its next refresh made the monitors refuse it. The new gateways kept the policy. | `test_import_waits_for_an_old_gateway_until_it_is_forgotten` | Fixed: the import also waits for a gateway that is down. If it was forgotten, or all monitors restarted at once, that window of about 2 s remains, and a trial with one restarted monitor reproduced it. Without the fix, the test fails with a 503: the leak itself is a race. |
| Medium | A single monitor destroyed its only copy. After a transient `EIO` it replaced its checkpoint, and kept only zeros. After a reboot, it took an unreadable last record for a torn write, and led without it. 0.2.0 refused to start. | `test_single_monitor_loses_nothing_to_a_transient_read_error` | Fixed: it exits again |
| Low | With several monitors, an unreadable last record after a reboot makes one unverified, not rolled back. S16 then counts none of its votes, and one of three caught up in a trial. The entry is lost only if `monitor lost` also names its other holder. | None | Open |
| Low | The segments of a lost index are kept for 3.75 days from the loss, not from the repair. A later `accept-loss` has them erased at once, although S17 says that it erases nothing. No command can read them. | By reading | Open |
| Low | A gateway that is cut off from the monitors together with a quorum of some groups keeps serving a deleted policy. 0.2.0 answered 503 unless it reached the policy's group. `s3-access.md` states this only for keys. | By reading | Open |
| Low | One stored lifecycle document that a gateway cannot parse stops its expiry in every bucket. | By reading | Open |

Suspicions that were wrong: peering without a slow node's log still uses a full S15 quorum; a stored checksum is
used only for the same bytes and length; a spooled block is verified, and digested from the right offset; the
pointers in `segments_by_id_` follow every insertion and removal; a late import cannot undo a change.

| Test | As strict as before? |
| --- | --- |
| `WrongIndex*` | Yes. The assertions are unchanged. The index now passes its own check, so the vote is still what finds it. The weakened rule is detected. |
| The seeds' check of rebuilds | Nearly. Divergence and lost votes still fail a seed. One shortened scan anywhere excuses every failed index check of that seed. |
| The expiry with wrong clocks | Stricter: every gateway's clock is wrong. |
| `test_overload_of_one_bucket_gets_slow_down` | **No.** Its successor tests the new design, but no test reached the `SlowDown` for memory or its counter. `test_upload_without_memory_or_a_spool_directory_gets_slow_down` now does. |
| `test_slow_uploads_hold_one_chunk_each` | Slightly weaker. The exact total stays, but is checked once, with a budget of 1 GiB in place of 48 MiB. The spool's test uses 32 MiB. |
| Restore times | They follow the new backoff with both bounds: 40 s and 640 s, in place of 60 s and 240 s. |
| The cap on demotions | They test another design. The command's test now uses a mild outlier, and no test has a recovered node yield its slot. |
| `BulkLane` scenarios | The assertions are unchanged, but demotion is off, so they no longer run the default settings. |
| `Relays.ReturnNoVersion*` | Yes. The delay orders the answers, and the weakened rule is detected. |
| The narrow link | `DegradedNode` keeps its 3 s. The wait of 10 s is in a new test, which has no earlier commit. |
| The reflink test | Yes for its purpose. It now excludes a full node that lacks a body, which cannot become clean. |

Read: the difference since cba914d in `src/store`, `src/group`, `src/monitor`, and in `src/node` except
`delay_tracker`; `src/disk` and the commit on full disks; the recovery of the store and of Raft's log; the difference
in `src/raft`, and in `src/net` except the handshake; the documents, expiry, spool and admission queue of the gateway.

Not read: the health model as a whole, `handshake.cc`, the gateway's sessions, signatures and XML parser, Raft's
elections, the command line and the status page. The bulk threads were read only as a difference, and were not run
under ThreadSanitizer.
