# Tests that were loosened after a failure (K49 to K52)

A model found them in the git history. Each was run again in its original form, at load averages of about 30 to 80 on 32 cores.

| Test | In its original form | Now |
| --- | --- | --- |
| K49, `test_corrupt_index.py` with default demotion floors | 10 of 10 tests passed, one of them under each sanitizer. | **Both disk floors are restored. `slow_link_floor_ms` is still raised**, because a queue can still demote a saturated host; see [load-demotes-nodes.md](load-demotes-nodes.md). |
| K50, the reflink test without waiting for every body | 12 of 12 passed. | **Still loosened**, because its three nodes have [no other disk for the body](full-node-lacks-body.md). The counterpart is `FullNode.IsReplacedUntilItHasSpace`, which passes. |
| K51, `test_saturated_links.py` under the sanitizers | Failed 1 of 50 with ASan, 5 of 30 with TSan, and 0 of 24 without. | **Its limits still apply only to the release build.** A second test runs the same load under both sanitizers. The counterpart is `QueuedLinks.SurgeAtTheSameTimeCausesNoRefusal`. |
| K52, capacity seeds | Which seeds miss changes with most commits. | Seeds 1 to 40 run against `known_misses.txt`. **That loosens seeds 1 to 16:** they had to pass in 0.3.0 (efac66d), and the list can now excuse them. A miss with lease reads no longer skips the run with quorum reads. |
| K52, retries to an overloaded node | 13,979 requests for 10,000 puts, against a limit of 11,500. | `OverloadedNodeTest.GetsFewRetriesInAShortBurst` has the original rate and limit, and passes since [its fix](retries-of-refused-writes.md). |
| K52, `tests/s3/test_overload.py` with one load | 10 of 10 passed. | **Still tries four loads.** Twice a capacity that was measured on a busy machine need not be an overload seconds later. `AdmissionQueueTest.OverloadKeepsTheGoodputAndTheLatency` is the counterpart, and passes. |

## Tests that the new default weakened

Another model found, by reading, that quorum reads and write stamps had taken coverage from existing tests. The audit, `LatePut`,
`StalePeerOffset`, two tests of the capacity model and `Overload` now run in both read modes, and 1,000 of 1,500 seeds have no equal bodies.

`Overload` compares an overload's goodput with that at 90% of the capacity with lease reads. With quorum reads, that load is already
an overload: in 2 s, 7,182 calls of 12 clients fail, or 1,293 of 150 clients. So the comparison is weaker in that mode, and the
assertion that no call fails is an expected failure there.

## K51: the client takes a link's queue for an overload

No sanitizer reported anything. In all five failures with TSan, the thumbnails' client refused 6 to 84 of its own calls with
`kOverloaded`. In two of them, a node was also demoted for its backlog (K41). The failure with ASan had 7 failed thumbnails,
whose messages were not kept.

A client's window for a node is (`client_window_delay_ms` / delay)². It shrinks although other clients' uploads cause the delay.
A write's delay is divided by three for its three queues. A quorum read passes as many, but its delay is not divided, so the
default read mode makes this worse. These are the refusals among 3,000 reads in 10 s, on three idle simulated nodes:

| Delay added to each node's link | 6 ms | 8 ms | 10 ms | 20 ms | 30 ms |
| --- | --- | --- | --- | --- | --- |
| Quorum reads | 0 | 936 | 2,003 | 2,745 | 2,900 |
| Lease reads | 0 | 0 | 0 | 0 | 2,018 |
| Quorum reads, `client_window_delay_ms = 400` | 0 | 0 | 0 | 0 | 0 |
| Quorum reads, with their delay divided by three | 0 | 0 | 0 | 1,550 | 2,600 |

The last row was an attempted fix. It was dropped, because 11 of the 40 capacity seeds then missed a limit, against one or two.
[The fix](link-delay-taken-for-overload.md) tells a node's own queue from a link's.

## Three suites at once

With finished builds, `make test` started the release, ASan and TSan process tests together, at a load average of 200 on 32 cores.
Four tests failed: `test_only_an_open_loop_is_refused`, and with TSan the bulk lane's partition and both rolling upgrades. The upgrades' events show
healthy nodes demoted (K41), and one had reads that timed out. The other two were not traced. The suites now run one after another. No test's
limit changed, and the behavior under such a load stays a known issue.

`test_only_an_open_loop_is_refused` failed once more, at a load average of about 85: 1,654 requests completed and 21,687 failed. That was not traced.
In eight further runs on the busy machine, half of them with 0.3.0, three needed a second, higher rate, and in one of those the load generator
sent only a sixth of its requests. The test is unchanged, but now runs alone.

## Three capacity tests after the speed work

A model that had not changed them ran their earlier setups on the later code.

| Test | The earlier setup | Verdict |
| --- | --- | --- |
| `BusyNodes.KeepTheirRolesWhileOneKeySaturatesItsMembers`, now with 130 writes a second instead of 100 | Passes in three of four seeds. The other has one handover. | As strict: the load is higher, and both weakened rules still fail it. |
| `ResentWrites.ExcuseNoStalls`, now with dropped replies instead of late ones | The node is demoted, but also without the rule, because clients no longer resend. | As strict: only the new setup needs the rule. |
| `SaturatedMember.IsRelievedWhileAThirdOfTheNodesIsDown`, now without a check of the demotion | Fails in four of six seeds. In three, the host keeps its roles. | **Weaker**, although its limit for the latency was halved and holds. |

Clients no longer pace such a host at first, so under 30% of its requests count as held back for much of the time, as at some healthy nodes. No fix was tried.
`KnownSaturatedMember.LosesItsRolesIfItIsWeakFromTheStart` has the earlier setup as an expected failure, which shows in 6 of 10 seeds.

## K91 to K99

A model that had written none of these changes read each one.

| Id | Change | Verdict |
| --- | --- | --- |
| K91 | Sanitized servers get a paced closed loop. | **Weaker with sanitizers only**, since a closed loop sends less during an outage. The release build runs the same tests with the open loop and every assertion. Unchanged. |
| K92 | The hot key's p99 is judged in two periods. | **Weaker.** The original limit of 100 ms over 6 s gives 98, 95 and 105 ms in seeds 1 to 3. It is back as the expected failure `KnownIssuePopularKey`. No fix was tried. |
| K93 | The thumbnails' test runs alone. | As strict: its load and limits are the same, and other tests were never part of its load. Its limits still omit sanitized builds (K51). |
| K94 | A test is near its premise of 95% utilization. | As strict: the premise stayed and the load rose. The utilization is now 99%. |
| K95 | `known_misses.txt` could excuse seeds 1 to 16. | **Restored.** Those seeds run without the list, and its build target skips them. The list is empty. |
| K96 | The overload test tries four loads. | Was weaker: a gateway that queued twice its capacity passed by refusing a higher rate. **Now** a load without refusals must have a median below 1 s, unless the generator itself was over 1 s late. Three runs all had refusals at the first load, so that assertion has not run. The reflink test stays as under K50. |
| K97 | `PicketDataDirAlmostFull` is accepted below 15% free. | As strict: the alert is accepted only while it is true, and another test checks its threshold. |
| K98 | The erasure benchmark waits for clean groups. | No test. The tool slows a disk itself, so the warning is right. A node may still be demoted when the next measurement starts. |
| K99 | `FeedWorkload::is_drained` dropped the applied log. | Was weaker: a group that logged for ever passed. **Restored** unchanged, and seeds 1 to 2,800 pass. |
| K99 | A wait of 5 s more in `change_roles_of_last_bodies` | Stricter: the scenario did not detect its weakened rule without it. |
| K99 | The old client's timeout is the default, instead of 3 s. | As strict: the test now also waits for that client's failure. |
| K99 | A later mark-out in `recopy.toml` | No test. The measurement separates the failure from the re-copy. |
