# An audit from outside

## The problem

The simulator, `picket bench` and `picket check-history` were written together with the system, so
they share its assumptions. They also say little about the gateway, the command and buckets in one
history. The audit in `tests/audit` was written by a model that read the promises, the manual and the
public headers, and none of the implementation.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| How to check | Compare versions; search for a linearization | Both. Versions are cheap, but they trust the system's own numbers, and S3 does not show them. The search needs only unique values. |
| Which search | Backtracking over orders; a set of configurations that advances with time | The set. A failure names the first impossible reply, and dominated configurations can be dropped. Unanswered puts that nobody saw are interchangeable, so they are one choice and not a subset each. |
| Listings and buckets | A model of a whole bucket; reads of single keys | Reads of single keys, which is all that is promised. A page reads every key in its range, and the deletion of a bucket reads every key as absent. |
| S3 client | An SDK; 190 lines with Signature Version 4 | The small client. An SDK retries, and a retry is a second write that the record would not show. |
| Keys | A few hot ones; many | 12 hot, 480 cold and about 12,000 written once. On a hot key the next put hides a lost one within milliseconds, so P1 needs keys that nobody overwrites. |
| Timeouts | The default | 300 ms, 1.5 s and 10 s in three clients. With the default alone, few writes end as unknown. |

## Findings

| Finding | Evidence | Result |
| --- | --- | --- |
| Versions of a key repeated and decreased after its bucket was deleted and created again. An old `if_version` then replaced an object that its writer had never seen. No fault was needed. | The first run, of 20 s: version 2-57 and then 2-44. With the command alone, two different objects both had version 3-2. | Fixed in the system. `test_version_from_a_deleted_bucket_matches_no_later_object` failed before the fix. |
| `client.h` said that a write of unknown outcome never takes effect after its timeout, and `client-api.md` that a read settles it. `guarantees.md` said otherwise. | The texts contradicted each other. | The two texts were corrected. |
| `s3.md` said that a write answered with 500 takes effect "not later than the answer". | With two monitors paused and the primary cut off, a put got 500. A hedged read 2 s later returned the old body, and a read after the healing returned the new one. | The text was corrected. The checker applies the rule of `guarantees.md` to both APIs. |

The checker first tries the stricter reading, in which an unknown write happens before its timeout,
and counts the keys that only the documented rule explains. That is rare: 2 keys in a run of
309,030 operations, and none in the earlier runs.

## Can it fail?

`test_checker.py` plants 31 violations, and compares the search with trying every order on 3,000
random histories. As a test of the recorder too, all nine disks were once rolled back by about 0.2 s
of writes, which is outside the fault model: the audit reported 66 violations in 2,811 operations.

## Wrong guesses

- The first workload made a tenth of all puts large. It stored 800 MiB in 100 s, and moving one
  node's replicas took 33 s at the steered recovery rate. Large objects now go mostly to the hot
  keys, where they are replaced during reads, and the audit raises `recovery_floor_bytes`.
- The checker first rejected the metadata name `:upload`, which a gateway adds to multipart objects.
  Names that start with a colon belong to the gateway.
- A deletion of a bucket that fails or is killed while nodes are paused was expected to block puts
  for `bucket_mark_timeout_ms`. It did not. Under faults, puts to a bucket that was being deleted
  did fail for some seconds, always as `kUnavailable` and without effect.
- Inverting bytes in each kind of file of a node and of a monitor, the index's manifest included, was
  expected to need an operator. Each server repaired itself.

## Extension for version 0.2

Version 0.2 accepts new keys before the old lease ends, moves large bodies apart from the log, and
forwards requests around a node. The first audit could not see errors there. Its clients learned each new
map within milliseconds, few of them read a key at once after its first put, and its chunks of 64 KiB
kept nearly every body off the large path. A second model extended it from the manual. It read
`architecture.md` and the names of the weakened rules, and no server logic.

| Question | Options | Choice and reason |
| --- | --- | --- |
| How to reach a deposed primary | Random clients during a partition; a reader that is cut from every other server | The reader, with keys located on that primary beforehand. Each thread does one kind of write, because a blocked replace would otherwise hide the time in which only new keys are accepted. |
| Where large objects go | Into the main mix; four uploaders with their own rate | The uploaders. They delete 90% of their keys, and the other callers' operations stay as they were. |
| When an abandoned S3 write may still act | For ever; 1 s; the gateway's timeout | The timeout, 3 s here. "For ever" checks nothing, and 1 s doubles after refusals that a client cannot see. |
| Short stalls | `picket local fault`; SIGSTOP | SIGSTOP. On a busy machine one fault command took 60 to 280 ms, as long as the stall. |

To show that the new checks can fail, a test build was linked with an object that sets one weakened
rule in every thread:

| Weakened rule | Scenario | Violations |
| --- | --- | --- |
| `absent_under_lease` | `isolate_primary_with_own_client`, three times | 9; none in a run with `read_mode = "quorum"`, which uses no lease |
| `no_lease_wait` | The same | 1 |
| `ignore_cancellation` | `abandon_s3_writes` | 30 |

Wrong guesses:

- The probe's threads for new keys first also listed. A listing needs every group, so the cut-off reader
  waited 300 ms for each, and two of three failovers passed while the threads waited. Listings now have
  their own thread.
- The upgrade first looked for the raised feature version in the last 50 events, and timed out. The
  monitors had raised it, but the failovers had displaced that event.
- The data was expected to stay near 1 GB. It reached 4.3 GB over all replicas, and all was reclaimed at the
  end. The likely cause is that each new primary starts the chunks' grace period again.
- The checker took `If-Match` for a condition on one put. It reported a put that had rightly matched another
  put of an empty body, with the same ETag. The condition now accepts every put with that ETag.
- The search was exponential in the writes that accumulate on the hot key during an outage, 14 and more: one
  short audit took 472 s. It now applies puts that returned a version in the order of those versions, which is
  also stricter.

## Reading and extension for feature version 3

A third model, which wrote none of the code, reread every caveat and limit in the manual, and read the changes
since 622862f to the gateway, the command and the monitors' bucket documents. Unlike the first two, it read the
implementation. The new checks still use only the manual and the public headers.

### Findings

Each was reproduced on a local cluster, except the one marked otherwise.

| Finding | Found by | Result |
| --- | --- | --- |
| `monitor rebuild --backup` put a lifecycle rule and a policy back in force that were deleted after the backup. A newer object was expired, and a private one served. 0.2.0 stored these documents as objects, so moving them to the monitors caused this. | Reading | Fixed: they are suspended. |
| A gateway that was cut from the monitors accepted a revoked key without a time limit, and stayed ready. The manual admitted it. | A caveat | Fixed |
| A paused gateway accepted a revoked key when it resumed, 3 of 3 times. | Reading | Fixed |
| A gateway that was cut from every server admitted requests with a revoked key and a deleted policy. They succeeded when the partition healed. | Reading the first fix | Fixed: a stale copy counts only while nodes answer. |
| A gateway of 0.2.0 that missed the import answered 204 to DeleteBucketPolicy without effect, and the health was `ok`. | Reading | Fixed: 503, and a warning. It still misses revocations until it is upgraded. |
| A `<!--` or `<![CDATA[` in an attribute turned off the check of references, so `a&#0;b` deleted `a`. A declaration inside `Filter` was ignored. | Reading | Fixed |
| A key that was put again in a re-created bucket within one second was not marked, so `If-Modified-Since` got 304 for another object. | The new check of modification times, in its first run | Fixed |
| A move never ended while both staying members were slow. The move took the primary role from the leaving member, the slow successor gave it back, and so on in every epoch: over 4 minutes, and again after a restart. | Seed 3, where two earlier scenarios had demoted two nodes | Fixed |
| The manual said that bounded concurrency is never refused. 4,096 threads that started at 4,000 a second had 1,131 of 16,384 calls refused. | The new scenario | The client cannot tell that from an overload. The manual now promises it for a closed loop, and for `client_shed_load = false`; the audit checks both. |
| The primary's time could push attributes of exactly 16 KiB over the backups' limit, which would stop the group. | Reading; not run | Fixed |

No fault was found in the right to publish, in URLs of signature version 2, in JSON, in the races of the import, or in
spooled uploads.

### Caveats that remain

| Caveat | Judgement |
| --- | --- |
| A gateway that is cut from the monitors together with a group's quorum misses revocations, for that group's objects. | A leak inside the fault model. It cannot tell this from an outage of the monitors, in which it must serve. |
| A gateway whose host was frozen with its clock trusts its keys and rules for up to 3 s after it resumes, and may complete a delete under a rule that was removed meanwhile. | Inside the fault model; read, not run. Rules stop once a node's reply shows the change. |
| A rebuild restores access keys that were revoked after the backup. | A leak, outside the fault model. The manual says to revoke them again. |
| `If-Unmodified-Since` passes for a replacement in the same second. | HTTP dates allow nothing better, short of failing for every marked version. |
| A time that 0.2.0 stored from a fast clock can decrease once, and then gets 304 once that time has passed. | Only for objects from before the upgrade. |
| S21 does not cover a single lookup or a listing's page. | A wrong answer needs another bug like RocksDB's. |
| rclone skips keys with a segment `.` or `..`. | A backup silently lacks them. The manual says so. |

### Wrong guesses

- A URL of version 2 seemed to let its holder drop a `response-` override, by merging its value into its name. The
  gateway refuses such a name.
- The first "closed loop" was fed through a pipe at 4,000 calls a second, and so was an open loop with a cap. That
  mistake found the overstated promise. The driver now holds each call until a given time.
- Slow syncs alone overload nothing, because writes share a sync: 10,000 puts at 3,300 a second and 400 ms a sync had
  no refusal. The scenario sends 10,000 a second.

### Runs

Other work shared the machine, at a load of 20 to 130 on 32 cores.

| Commit | Seed | Operations | Fault commands | Violations |
| --- | --- | --- | --- | --- |
| 1ca86ab, before the extension | 1 | 628,910 | 278 | 0 |
| 1ca86ab, only the four new scenarios | 2 | 129,146 | 68 | 1,152: revoked keys, refused callers and the unmarked second |
| b6a2cca with the fix of that second, from 622862f | 3 | 763,341 | 228 | 1: the move that never ended, in the 12th of 46 scenarios |
| cba914d with the fix of that move, from 622862f | 3 | 1,222,625 | 488 | 0 |
| fe04edf | 4 | 1,098,613 | 362 | 2: the gateway that was cut from every server |
| 0a31465 | 1 | 1,102,265 | 364 | 0 |
| 0a31465, from 622862f | 3 | 1,187,876 | 490 | 0 |
| 54b1af1, from 622862f, then only `withdraw_access` | 3 | 220,694 | 140 | 0 |
