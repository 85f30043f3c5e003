# A slow node's reason outlived its cause

Found by a model tester of release 0.5.0, on the status page.

| How it showed | Cause | Fix | Test in `NodeCondition` |
| --- | --- | --- | --- |
| After a restart of the monitor leader, the status said for minutes that a restored link "delays every message by 500 ms". | Only a leader's own finding had an age. | A new leader adopts the stored reason as a finding of that moment. | `NewLeaderReportsThatTheCauseHasEnded` |
| Slow syncs were still blamed when only the reads were slow, and a delay kept its first figure. | The status showed the reason of the demotion's event, which changes only with the kind of cause. | It shows the leader's current reason. That is renewed once its signal has had no outlier within a factor of two of it for 2 s, so it does not flicker. | `ReasonFollowsTheCurrentSignal`, `ReasonFollowsTheCurrentDelay` |

The same tester once saw a queue blamed for a delayed link, with 60 nodes and a failed rack. An idle scenario with 30 nodes did not show that, so it stays a known issue.
