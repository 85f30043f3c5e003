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
| G3: a timed-out write precedes later ones | Not for older libraries on frozen hosts | [bug-timed-out-write-order.md](bug-timed-out-write-order.md) |
| G7: an orderly reboot causes no wait | Not for a monitor, or a node that stops after the monitors | [bug-monitor-orderly-reboot.md](bug-monitor-orderly-reboot.md), [bug-orderly-stop-of-cluster.md](bug-orderly-stop-of-cluster.md) |
| G7: two connected members serve | Not if they are marked down | [bug-connected-group-out-of-service.md](bug-connected-group-out-of-service.md), [bug-down-backup-without-monitors.md](bug-down-backup-without-monitors.md) |
| G11: a rack's failure at peak load fails no request | Measured only with lease reads, which are no longer the default | [bug-stale-lease-reads.md](bug-stale-lease-reads.md) |
| G12: slow links are demoted, and load demotes nobody | Two known issues | [bug-slow-rack-in-small-cluster.md](bug-slow-rack-in-small-cluster.md), [bug-load-demotes-nodes.md](bug-load-demotes-nodes.md) |
| C1: metadata is stored as it is | `:checksum` and `:upload` are dropped | [bug-checksum-of-older-body.md](bug-checksum-of-older-body.md) |
| C11: a closed loop is not refused | Not if it starts gradually, or beside a link's delay | [bug-gradual-callers-refused.md](bug-gradual-callers-refused.md), [bug-link-delay-taken-for-overload.md](bug-link-delay-taken-for-overload.md) |
| S2: clients work with their defaults | Not `s5cmd sync --delete`. boto3 reads 81 to 86 metadata entries. | [bug-s5cmd-sync-and-control-characters.md](bug-s5cmd-sync-and-control-characters.md), [bug-many-metadata-entries.md](bug-many-metadata-entries.md) |
| S3: unsupported headers get 501 | Five storage classes are stored as `STANDARD` | [bug-ordinary-client-commands.md](bug-ordinary-client-commands.md) |
| S11, A3, L3: a change holds once its call returns | Once it succeeds, which needs more servers | [bug-gateway-frozen-with-reference-node.md](bug-gateway-frozen-with-reference-node.md), [bug-expiry-under-removed-rule.md](bug-expiry-under-removed-rule.md) |
| A3: 10,000 keys of 500 rights | At most 24 MiB together | [bug-keys-exceed-a-message.md](bug-keys-exceed-a-message.md) |
| A5, O11, M4: a gateway serves without monitors | Only with half of the nodes | [bug-gateway-with-half-of-the-nodes.md](bug-gateway-with-half-of-the-nodes.md) |
| O5: a monitor continues on a full disk | It refuses growth beyond about 1 MiB | [bug-monitors-outgrow-full-disks.md](bug-monitors-outgrow-full-disks.md) |
| O13: a rebuild restores the keys | They may be suspended until `access-key confirm` | [bug-rebuild-outdated-backup.md](bug-rebuild-outdated-backup.md) |
| O15: backup with rclone | `picket-backup` replaces it | [bug-backup-mixed-versions.md](bug-backup-mixed-versions.md) |
| O16: `deploy` can be run again | It refuses a new number for a whole rack | [bug-renamed-rack.md](bug-renamed-rack.md) |
| U1: an upgrade fails no request | The library of 0.3.0, which is released, can refuse calls | [bug-upgrade-test-without-cpu.md](bug-upgrade-test-without-cpu.md) |
| M2: a gateway that is down is reported | Not one of equal gateways behind NAT | [bug-equal-gateways-behind-nat.md](bug-equal-gateways-behind-nat.md) |

## Narrower, with neither an attempt nor a proof that no fix exists

| Promise | Now | Recorded in |
| --- | --- | --- |
| G4, G6: one corrupt disk is repaired without an operator | After an accepted loss, a start with a read error waits. 0.3.0 repaired it. | [bug-start-waits-after-an-accepted-loss.md](bug-start-waits-after-an-accepted-loss.md) |
| G4, O4: an empty node is filled | Not a nearly full one with large keys | [bug-refill-of-nearly-full-node.md](bug-refill-of-nearly-full-node.md) |
| G5, G7: hung disks and partitions are tolerated | Not in two combinations | [bug-hung-primary-beside-impaired-backups.md](bug-hung-primary-beside-impaired-backups.md) |
| G5, O5: full disks serve deletes and restarts | Not behind a body that two members lack, or beyond the index's journal | [bug-open-availability-limits.md](bug-open-availability-limits.md), [bug-deletes-overflow-index-journal.md](bug-deletes-overflow-index-journal.md) |
| C10: a completion is atomic | It can drop a replaced part of an upload that 0.1.0 created, or with an older client | [bug-completion-and-part-replacement.md](bug-completion-and-part-replacement.md) |
| S9: no commit is sent after the client closes | Not behind over 64 KiB of pipelined requests | [bug-close-notify-not-seen.md](bug-close-notify-not-seen.md) |
| S16: deleted bytes leave within 30 days | Not from a file with an unreadable body that no node can supply | [bug-unreadable-body-prevents-erasure.md](bug-unreadable-body-prevents-erasure.md) |
| L4: lateness of at most 9% | Not if all gateways restart on full disks | [bug-full-disks-restart-the-ages.md](bug-full-disks-restart-the-ages.md) |
| O1, O3: no move fills a node beyond 85% | Nodes on one file system each count all of its free space | [bug-drain-guard-ignores-free-space.md](bug-drain-guard-ignores-free-space.md) |
| O6: a scrub reports its repairs | One can be missing after a primary's restart | [bug-scrub-counts-requested-rebuild.md](bug-scrub-counts-requested-rebuild.md) |

## Contradictions

Of the [15 in 0.3.0](bug-contradicting-documents.md), two remain, because the promise was kept beside a known issue: load demotes nobody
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
