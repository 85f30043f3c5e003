# The documents contradicted each other (K47)

A model that listed the promises of 0.3.0 found 15 contradictions.

| | Subject | Outcome |
| --- | --- | --- |
| 1 | Repair without an operator | A slow disk now returns by itself. [manual-steps.md](manual-steps.md) has the steps that remain (K29). |
| 2 | Load demotes nobody | Open: K41. The promise stays. |
| 3 | Revocation on a gateway that is cut off | [Fixed](revoked-key-on-isolated-gateway.md). |
| 4 | Erasure and kept copies | A slip. The list of exceptions now has them. |
| 5 | Full disks serve deletes | Open: K26 and K28. The promise stays. |
| 6 | Frozen hosts and stale reads | Fixed by quorum reads. The risk remains only with `read_mode = "lease"`. |
| 7 | Modification times never decrease | The changelog's exception is for a time that 0.2.0 stored from a fast clock. It belongs to [K16](dates-as-validators.md). |
| 8 | A replaced download | [Fixed](download-cut-off-by-replacement.md). |
| 9 | Requests fail with under two replicas | With quorum reads they do. "May refuse reads" also covers lease reads. |
| 10 | The range of ids | The setting's range is that of all roles. monitors.md now says that a node with an id above 4,095 is refused. |
| 11 | The gateway credential | A slip, now removed: 0.2.0 has that role, and 0.1.0 has no rolling upgrade. |
| 12 | Anonymous access | A slip. security.md now names public objects. |
| 13 | The uses of wall clocks | A slip. architecture.md now lists them all. |
| 14 | `make test` runs every check | A slip. It does so as root with four jobs or more. |
| 15 | S20 and `kIoError` | S20 was designed for splitting groups, which was not built. client-api.md now has `kIoError`. |

## Release 0.5.0

A model that listed its promises found 12 more between the pages.

| Subject | Outcome |
| --- | --- |
| `Last-Modified` never decreases | True of puts. s3.md now names promotions, and a bucket that is created again with another depth. |
| Only purge destroys markers | A rule that removes a key's only marker destroys no data. s3-access.md says so. |
| An application's key destroys no version | Suspending versioning needs purge, and then puts replace `null` versions, as in S3. versions.md says so. |
| The exceptions to erasure | The list lacked the fragments of degraded groups. |
| Unknown query parameters | s3.md now has the exception for reads. |
| Two members suffice for a read | guarantees.md now has the exception for tiers of relays. |
| No request takes effect after `replication remove` | That holds at Picket, and at another store [once `remove` has succeeded](late-completion-after-remove.md), unless that store itself delays one. The rest is a known issue. |
| Only recoveries lose events | [A new `Id`](new-id-discards-events.md) no longer does. Removing a destination's last configuration does, and events.md says so. |
| The default replicas of a node | 100 to 200. |
| Deletes in a versioned bucket on full disks | [Fixed](markers-on-full-disks.md) for a key with a current object. |
| Expiries on full disks | They pause only in a versioned bucket, while the index's journal is short on a shared full disk. s3-lifecycle.md and versions.md say so. |
| The delay by one slow disk | [Open](version-writes-wait-for-the-primary.md), with two expected failures. architecture.md names the exception. |
