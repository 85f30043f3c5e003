# The documents of 0.4.0 against the promises of 0.3.0

A model that wrote none of the code or the documents compared them at 8385d33. No person has checked the comparison.

## Method

Another model had listed the promises of 0.3.0 (efac66d). The ids below are those of that list, which other files here use too.
The comparison read the README, the changelog and the changes to `docs/` and `include/` since that commit, and looked up each
narrower promise in this directory. It matched the README's known issues with the expected failures in `tests/`. A script checked
links and anchors, and searched the source for the names in code spans. Nothing was built or run, and only a few limits were
compared with the source.

## Narrower, with a failed attempt or a reason

| Promise | Now | Reason |
| --- | --- | --- |
| G3: a timed-out write precedes later ones | Not for older libraries on frozen hosts | [bugs/timed-out-write-order.md](bugs/timed-out-write-order.md) |
| G7: an orderly reboot causes no wait | Not for a monitor, or a node that stops after the monitors | [bugs/monitor-orderly-reboot.md](bugs/monitor-orderly-reboot.md), [bugs/orderly-stop-of-cluster.md](bugs/orderly-stop-of-cluster.md) |
| G7: two connected members serve | Not if they are marked down | [bugs/connected-group-out-of-service.md](bugs/connected-group-out-of-service.md), [bugs/down-backup-without-monitors.md](bugs/down-backup-without-monitors.md) |
| G11: a rack's failure at peak load fails no request | Measured only with lease reads, which are no longer the default | [bugs/stale-lease-reads.md](bugs/stale-lease-reads.md) |
| G12: slow links are demoted, and load demotes nobody | Two known issues | [bugs/slow-rack-in-small-cluster.md](bugs/slow-rack-in-small-cluster.md), [bugs/load-demotes-nodes.md](bugs/load-demotes-nodes.md) |
| C1: metadata is stored as it is | `:checksum` and `:upload` are dropped | [bugs/checksum-of-older-body.md](bugs/checksum-of-older-body.md) |
| C11: a closed loop is not refused | Not if it starts gradually, or beside a link's delay | [bugs/gradual-callers-refused.md](bugs/gradual-callers-refused.md), [bugs/link-delay-taken-for-overload.md](bugs/link-delay-taken-for-overload.md) |
| S2: clients work with their defaults | Not `s5cmd sync --delete`. boto3 reads 81 to 86 metadata entries. | [bugs/s5cmd-sync-and-control-characters.md](bugs/s5cmd-sync-and-control-characters.md), [bugs/many-metadata-entries.md](bugs/many-metadata-entries.md) |
| S3: unsupported headers get 501 | Five storage classes are stored as `STANDARD` | [bugs/ordinary-client-commands.md](bugs/ordinary-client-commands.md) |
| S11, A3, L3: a change holds once its call returns | Once it succeeds, which needs more servers | [bugs/gateway-frozen-with-reference-node.md](bugs/gateway-frozen-with-reference-node.md), [bugs/expiry-under-removed-rule.md](bugs/expiry-under-removed-rule.md) |
| A3: 10,000 keys of 500 rights | At most 24 MiB together | [bugs/keys-exceed-a-message.md](bugs/keys-exceed-a-message.md) |
| A5, O11, M4: a gateway serves without monitors | Only with half of the nodes | [bugs/gateway-with-half-of-the-nodes.md](bugs/gateway-with-half-of-the-nodes.md) |
| O5: a monitor continues on a full disk | It refuses growth beyond about 1 MiB | [bugs/monitors-outgrow-full-disks.md](bugs/monitors-outgrow-full-disks.md) |
| O13: a rebuild restores the keys | They may be suspended until `access-key confirm` | [bugs/rebuild-outdated-backup.md](bugs/rebuild-outdated-backup.md) |
| O15: backup with rclone | `picket-backup` replaces it | [bugs/backup-mixed-versions.md](bugs/backup-mixed-versions.md) |
| O16: `deploy` can be run again | It refuses a new number for a whole rack | [bugs/renamed-rack.md](bugs/renamed-rack.md) |
| U1: an upgrade fails no request | The library of 0.3.0, which is released, can refuse calls | [bugs/upgrade-test-without-cpu.md](bugs/upgrade-test-without-cpu.md) |
| M2: a gateway that is down is reported | Not one of equal gateways behind NAT | [bugs/equal-gateways-behind-nat.md](bugs/equal-gateways-behind-nat.md) |

## Narrower, with neither an attempt nor a proof that no fix exists

| Promise | Now | Recorded in |
| --- | --- | --- |
| G4, G6: one corrupt disk is repaired without an operator | After an accepted loss, a start with a read error waits. 0.3.0 repaired it. | [bugs/start-waits-after-an-accepted-loss.md](bugs/start-waits-after-an-accepted-loss.md) |
| G4, O4: an empty node is filled | Not a nearly full one with large keys | [bugs/refill-of-nearly-full-node.md](bugs/refill-of-nearly-full-node.md) |
| G5, G7: hung disks and partitions are tolerated | Not in two combinations | [bugs/hung-primary-beside-impaired-backups.md](bugs/hung-primary-beside-impaired-backups.md) |
| G5, O5: full disks serve deletes and restarts | Not behind a body that two members lack, or beyond the index's journal | [bugs/open-availability-limits.md](bugs/open-availability-limits.md), [bugs/deletes-overflow-index-journal.md](bugs/deletes-overflow-index-journal.md) |
| C10: a completion is atomic | It can drop a replaced part of an upload that 0.1.0 created, or with an older client | [bugs/completion-and-part-replacement.md](bugs/completion-and-part-replacement.md) |
| S9: no commit is sent after the client closes | Not behind over 64 KiB of pipelined requests | [bugs/close-notify-not-seen.md](bugs/close-notify-not-seen.md) |
| S16: deleted bytes leave within 30 days | Not from a file with an unreadable body that no node can supply. Now only the blocks of that body stay. | [bugs/unreadable-body-prevents-erasure.md](bugs/unreadable-body-prevents-erasure.md) |
| L4: lateness of at most 9% | Not if all gateways restart on full disks | [bugs/full-disks-restart-the-ages.md](bugs/full-disks-restart-the-ages.md) |
| O1, O3: no move fills a node beyond 85% | Nodes on one file system each count all of its free space | [bugs/drain-guard-ignores-free-space.md](bugs/drain-guard-ignores-free-space.md) |
| O6: a scrub reports its repairs | One can be missing after a primary's restart | [bugs/scrub-counts-requested-rebuild.md](bugs/scrub-counts-requested-rebuild.md) |

## Contradictions

Of the [15 in 0.3.0](bugs/contradicting-documents.md), two remain, because the promise was kept beside a known issue: load demotes nobody
(2), and full disks serve deletes (5). Repair without an operator (1) now has the exceptions of G4 above.

## What followed

The models that fix bugs, not the one that compared, wrote this section. It covers the second table above.

| Promise | Result |
| --- | --- |
| G4, G6: a start after an accepted loss | Fixed |
| G4, O4: the refill of a nearly full node | Open. An attempt covered only small indexes. |
| G5, G7: hung disks and partitions | One combination is fixed. The other needs members that relay entries. |
| G5, O5: deletes on full disks | Open. Three attempts for the large body failed. A node now boots after a burst of deletes. The other overflows of the journal had no attempt. |
| C10: a completion is atomic | Fixed for uploads of 0.1.0. Older libraries are a known issue. |
| S9: a close behind pipelined requests | Open. An attempt failed, and the gateway has no evidence of such a close. |
| S16: a file with an unreadable body | Open. Each option could destroy a last copy. |
| L4, O1, O3, O6 | Open, with an expected failure each, and no attempt that was built. |
