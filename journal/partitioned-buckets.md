# Partitioned buckets

## Problem

A listing of one user's 62 photos asked every primary: 0.4 s on 600 nodes, and one seek in every group. An ordered index
would add a second commit to each upload, so a bucket may instead place the keys of one prefix in 8 groups.
The same listing now takes 4 requests on 6 nodes, and 8 on 48.

## Where the depth is stored

The store computes a key's hash without a map (S20e, S20h), so the depth is in the bucket's id.

| Option | Verdict |
| --- | --- |
| The id's highest three bits | Ids would no longer increase. The map's decoder of 0.4.0 rejects an id above `last_bucket_id`, and a rebuild takes higher ids for newer buckets. |
| Three bits of the name's hash | Existing ids would read as partitioned. |
| A flag in the highest bit, and the depth below the serial number (chosen) | Once set, the flag stays, so ids increase. The serial number shrinks from 40 to 36 bits. A rebuild of the monitors skips 2^31 of them, so there is room for about 38 rebuilds. |

## Clients of 0.4.0

Such a client computes the wrong group. The node that it asks may happen to hold the right one, and the client would then confirm
the read with the wrong witnesses.

| Option | Verdict |
| --- | --- |
| A map that it cannot read, as for splits | One new bucket would stop all of its other buckets. |
| Hide the bucket from it | "No such bucket" is an absence, which a synchronizing tool acts on. |
| Requests carry `supports_partitions`, and nodes reject the others (chosen) | Only that bucket fails. Its listings still work, because they ask every group. |

## Versions when a name is reused

A key's versions increased across a re-creation because it stayed in its group. With another depth it moves, and the other group's
(epoch, sequence) may be lower or equal, so `if_version` could match a different object. `PartitionTest.VersionsDecreaseWithoutNewIntervals` shows that.

| Option | Verdict |
| --- | --- |
| Remember each deleted name's depth, and start new intervals only if it differs | Needs a bounded table, and knows nothing of deletions before the upgrade. A cluster creates few partitioned buckets, so it would save few restarts. |
| Add an offset for each bucket to the versions that clients see | Every use of a version would have to convert it. |
| Start a new interval in all groups at each such deletion, and at a creation after any deletion (chosen) | No state. It costs one round of peering. |

Modification times have no such guarantee: they come from another group's log, so they increase only as far as the clocks agree.
The mark for a shared second (`is_second_shared`) is likewise not carried over.

## Uses of the placement hash as an identity

`ModificationClock` identified keys by it, and would have marked every second photo of a user as sharing a second. It now uses
`hash_object_key`. Reclaim and writer records contain the placement hash, but also a version or an upload id, which is unique in the group.

## The warning

A node reads one (bucket, group) total in each report interval, and reports the largest of a pass. The totals already existed for `bucket usage`.
The warning names the bucket and the group, not the prefix: that would take a scan.
