# A monitor's orderly reboot counted as a power loss

- **Id:** admin-10 (b), K45. Fixed if the other monitor is down before the stop. No design removes every such wait.
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** One of three monitors was down, and another stopped in order and rebooted. No leader was elected.
- **Cause:** Only the marker in the host's memory showed that a monitor's disk was current.

## Fix

A monitor that stops while the quorum needs it exchanges its marker's trust for a random **stop token**. One other monitor, the **holder**, stores the token first.
The stopping monitor then ignores all messages, and writes the token with its last record. The holder confirms the token to one later boot, after it has stored that use.

| Rule | Without it | Weakened rule |
| --- | --- | --- |
| A token verifies one boot. | An image of the stop is verified again after later commits. | `raft_reuse_stop_token` |
| The values must match. | The image of an earlier stop uses a later token. | `raft_accept_any_stop_token` |
| The holder answers after its write. | Its crash forgets the use. | `raft_confirm_unsynced_stop_token` |
| The marker gives up its trust. | History B below. | `raft_keep_marker_beside_stop_token` |
| An unverified holder drops its tokens. | Its own old disk revives a used one. | `raft_hold_stop_tokens_of_old_disk` |
| Any other verification voids the token. | Three of five verify the monitor without the holder, and its image is verified again. | `raft_stop_token_outlives_verification` |

A leader without a quorum starts no verification for a monitor that has a token. Otherwise a restart within a second would void the token, and wait.

**Tests:** `StopToken.*`, which loses a command under each weakened rule; `OrderlyStop.MonitorsRebootInTurnWhileTheThirdIsDown`; and
`test_monitor_votes_after_an_orderly_reboot_while_another_is_down`, which was the expected failure.
`RandomFaults.PreserveSafetyAndConvergeWithOrderlyStops` passed 3,000 seeds, in which tokens verified 1,863 boots. The Spin model does not cover S16.

## No stop record can remove every such wait

Take the monitors M, P and Q. Suppose that M, after an orderly stop, could form a quorum with whichever monitor it reaches.
M stops in order, leaving any records with P and Q. Call its disk at that moment D.

| Step | History A | History B |
| --- | --- | --- |
| 1 | P is cut off. M stays off. | P is cut off. M starts, and M and Q commit an entry X. |
| 2 | | M's host loses power, and its disk is restored to D. |
| 3 | Q is down. M boots with D, and reaches P. | The same. |

At step 3, M and P have the same disks, memory and messages in both histories, so they act alike. Electing a leader is right in A, and loses X in B, with a single
old disk. B is plausible, because disk images are usually taken after an orderly stop.

So at each stop, M must choose. With its marker, it can join either monitor, but not after a reboot. With a token, it can join only P, but also after a reboot.

| At the stop | M keeps | What then waits |
| --- | --- | --- |
| All monitors run | Its marker | Another monitor fails while M reboots (`KnownIssueMonitorFormsAQuorumIfAnotherFailsDuringItsReboot`). |
| No node runs, or P is stopping too | Its marker | The same as before. So any two monitors start after a stop of the whole cluster without a reboot. |
| Q is down, and nodes run | A token | P fails before M starts, and Q returns (`KnownIssueRestartedMonitorFormsAQuorumWithoutItsHolder`). |

## Cost

- The last row is a new wait: without a reboot, M and Q formed a quorum before. It needs all three monitors to be down in turn, and the last one not to return.
  The old wait needed only one failed monitor and a routine reboot. `picket monitor lost` ends either.
- If P is declared lost while it is only cut off, it keeps an unused token. An image of M from that stop could then form a quorum with P, until P has heard from the others.
  That takes two faults, because a monitor that is declared lost counts as a lost disk.
- Such a stop takes two more syncs, or up to 1 s if the holder does not answer. Tokens need feature version 6.

## Considered, and not built

- **A token that expires.** The marker could then regain its trust after that time. But the holder's clock may be frozen.
- **The nodes as a third party.** M could use its marker once most nodes know that its token is void, and the holder would ask most nodes before it confirms.
  That removes the new wait, but makes elections depend on the nodes' processes.

## Open: further waits

A model tester found three on real processes, with one monitor down throughout. Only the first has an expected failure, `KnownIssueOutlastsACrashDuringItsUse`.

- The stopped monitor starts, and is killed while its holder stores the token's use. That is new: the use is bound to one process. Binding it to a token in the host's marker, as nodes do, was not tried.
- Both remaining monitors stop in order and reboot.
- All nodes stop first, and then a monitor reboots. In these two, the monitor keeps its marker, as the table above says.
