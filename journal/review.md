# Review of the code

A model that wrote none of the code reviewed it. No person has.

It read all of `src/` except `bench`, placement in `map`, and part of `cli`. It checked durability
and I/O assumptions against open(2), fsync(2), io_uring_register(2) and RocksDB's `options.h`. The
use of OpenSSL and the S3 semantics were only read, not compared with their documents. Reading the
gateway's signatures, forms and permissions found no defect.

## Defects, all fixed

Each named test was seen to fail without its fix.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wrong answer | Two backups that missed a bucket's deletion answered a hedged read of its successor with "not found". | The deletion waits until a quorum has the bucket's mark. | `Reads.BackupsThatMissedTheDeletionOfABucketReportNoAbsenceInItsSuccessor` |
| Intact data erased | If every member had booted with its disk unmounted, accepting the loss restarted the group empty. | The group continues on a disk that has returned. | `EmptyDisk.AcceptedLossContinuesFromADiskThatWasOnlyUnmounted` |
| Unbounded memory | Held requests, and conditional puts during their lookup, were not counted in full. | They count against the write queue. | `Admission.*` |
| A final error for a valid request | A deadline too far ahead, as after a frozen host, was "invalid". | The client retries. | `Admission.DeadlineThatIsTooFarAheadMayBeRetried` |
| A crash | A peer's append that contradicted a matched entry failed a check. | It is dropped, as is a snapshot page with an impossible base (no test). | `node_message_fuzzer` |
| A blocked loop | io_uring copies cached pages inside the submit call: up to 192 reads of 4 MiB. | 8 MiB per iteration. The effect on speed was not measured. | `FileDiskTest.ABurstOfLargeCachedReads*` |
| A wrong index stayed | Scrub's request to rebuild could be lost. | The group is compared again until it agrees. | `Restart/WrongIndex.*` |
| A new secret could vanish | Its directory was not synced after the rename. | It is. | None |
| Undefined behaviour | Two definitions each of `picket::ObjectReader` and `round_up_to_block`. | Renamed, and merged. | None |

Two attempts failed. `IOSQE_ASYNC` for large reads would have queued log writes behind them, on the
kernel's few workers. The fuzzer's first version found nothing, because its random messages were
dropped early; it now alters messages that are in flight. That gave 8 crashes with one cause in
21,500 random inputs. After the fix, 82,500 random inputs gave none, nor did about 6,300 guided ones
under ASan and UBSan. At under 10 inputs a second, that guided run is shallow.

Style: helpers for numbers, members and lifetimes that were written twice are merged, and everyday
words in comments are replaced. The remaining duplicates are nearly all alike only in shape.

## Open

- If the primary's own index is wrong and it restarts before the rebuild, repair waits for the next
  scrub. Scrub counts a replica as repaired when it has asked for the rebuild.
- Accepting a loss chooses among returned disks by the node's object count, not by the newest log.
  The other copies are then erased.
- `make_monitor_endpoint` is written twice.

## Changes to the fault tests

The history of `tests/cluster` and `tests/simulation` shows no changed seed, and no change that
hides a defect known to this review. These changes touch a limit, timing, workload or script.

| Commit | Change | Verdict |
| --- | --- | --- |
| `212d8a1` | The full-disk scenario retries refused puts, and needs three times as many to succeed. | Looser on refusals, stricter on reclaimed space. Space returns gradually, so the old demand was wrong. |
| `212d8a1` | The lease scenario stops its second primary gracefully; a pause left no majority. | As strict: it fails under `no_lease_wait` and `read_without_lease`. |
| `e30c200` | The late-report scenario waits until the wiped node is a learner again. | Stricter: it fails under `accept_stale_report`. |
| `24199b6` | A regression scenario for a snapshot was removed. | Restored in `9b1d484`, after the system's fix in `68d9757`. |
| `24199b6` | The small rack-failure test went from 2,000 groups to 500. | A smaller workload, since restored: it passes with 2,000, in 57 s. |
| `24199b6`, `d61eec2` | Convergence waits for stopping servers and exact counts, and ends a slow index. | As strict: the timeout is the same. |
| `d61eec2` | Replicas are compared again if the log grew meanwhile. | As strict: a difference in an unchanged log still fails. |
| `d61eec2` | The final reads go 4 at a time, not 64. | A lighter load, but every key must still be answered. |
| `04a696b` | The final scrub gets three attempts. | Stricter overall: one must now cover every node. |
| `fe39e82` | The simulated network does not duplicate a client's write. | A narrower fault model. |
