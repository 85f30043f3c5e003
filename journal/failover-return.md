# The return after a failover decides by versions

`apply-deletes` had needed four rounds of fixes, each for one more history that a tester had thought of. It looked only at deletes and promotions,
and it compared the second site's modification times with the operator's clock. Testers of release 0.5.0 then found three more faults. So this
round wrote down the outcome first: **a key ends as if the first site's writes had preceded the second site's**. docs/replication.md has the table.
The command no longer asks what kind of write was unsent. It asks whether the second site has written the key since the failover, and otherwise gives
it the first site's present state.

## How to know what the second site has written

| Option | Result |
| --- | --- |
| Times, with the dating of versions repaired | The operator's clock is still compared with the cluster's, and the manual allows 15 minutes between them. It remains for a failover without a file, and decides nothing within those 15 minutes. |
| Mark each replicated write | Tags, markers and all copies of earlier releases would have no mark. |
| Let `access-key revoke` record the versions | It does not know that a key belongs to a replication, so it would store a record for every bucket of every revoked key. |
| Start an outbox at the second site | It would be exact, even for purges. But it needs a reachable destination or a new kind of subscription, and a long failover overflows it. |
| **Record where each group's log ends** | Chosen. Primaries already report that for listings, so no server changes. It relies on `revoke` fencing the copies in flight, which needs feature version 6. It costs one more command in the failover, which needs every group to be active. |

The file is never replaced, because a later point would count the application's writes as copies. The return removes it, because an
earlier point would count copies as the application's writes.

## What cannot be decided

- **New tags on an object that the first site has deleted or replaced.** Either choice drops an acknowledged write. Release 0.5.0 kept the object and exited with 0.
- **A promotion.** The row does not say which version was removed: the replicated one, or a later one of the second site.
- **No trace.** A key without versions never arrived, or lost all of them. The oldest pending row usually tells, because it stands for the later ones:
  an object that is not older than that row was not delivered. The first version also trusted a pending promotion, which would have copied back an object that the second
  site had destroyed by id. It now needs the same object below the second site's marker.
- **Another store** has no order of versions that a failover could record, short of listing the whole bucket, and no conditional delete. The operator settles its pending keys.

Two wrong outcomes remained at first: a key that the second site had [purged](bugs/return-revived-a-purged-key.md), and
[lifecycle rules that had changed](bugs/return-ignores-changed-lifecycle-rules.md). Each needed the servers to remember something.

## Tests

tests/s3/test_unsent_changes.py runs 150 random histories at each site, with and without versioning and a gap, and checks each key against a model.
48 more runs (7,200 keys) passed too. Release 0.5.0 fails all four committed runs. The simulator does not
run the command line, so no weakened rule covers this. tests/s3/test_replication_manual.py runs the manual's commands, with Picket and with MinIO.
