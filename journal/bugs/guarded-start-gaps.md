# The guarded start discarded data that others lacked, or waited needlessly

A tester (a model) found six faults in the first version of the fix in read-outage-during-start.md.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Former members discarded the only bodies. | Only voters asked. | Every group in the map's lists or the disk's index counts. | `DependentGroupTest.FormerMemberAndStrayNeedACompleteMember` |
| A disk that returned after `accept-loss` discarded the lost writes. | The members were complete. | No automatic skip if a loss is later than the disk's checkpoint. | `DependentGroupTest.DiskMayHoldWritesOfALaterLoss` |
| A read error of 2 s and one lost disk lost objects. | One other complete copy was enough. | Two are needed for 10 minutes. Needing them for good would block a group after a power loss with one bad sector. | `DependentGroupTest.SecondCopyMustHaveCaughtUpWithEveryBody` |
| A bucket vanished after the manual's `dd` step. | The zeros passed for a torn write. | `skip_unreadable_data` replaces that step, and records the damage. | `test_operator_skips_blocks_as_damage` |
| One unreadable slot of the state file stopped a node beside a down peer, and in an upgrade. | Both slots counted as needed. | One intact slot is enough. | `UnreadableBlockTest.OneReadableStateSlotIsEnough` |

**Cost.** After a power loss under load, a bad sector in a log can block its node's groups for those 10 minutes.
