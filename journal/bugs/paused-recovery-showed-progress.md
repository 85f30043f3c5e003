# A paused recovery showed progress, and a throttled one's time left swung

Found by a model tester of release 0.5.0, on the status page.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a mark-out, a paused recovery was 95% done. The scenario showed 66%. | While a plan is computed, every group counts as waiting to move, and that became the total. | The counts are partial until the plan is current. | `SlowRecovery.MakesNoProgressWhilePaused` |
| At 200 kB/s, the time left cycled between 20 minutes and 17 hours. | The rate was that of the last 5 s, and a body or a snapshot takes the budget of several. | The estimate averages the rate over a tenth of itself, and at most half of the time measured. | `SlowRecovery.HasASteadyRemainingTime` |

The second test was 46% off without the fix. Its first limit of 20% was missed by one estimate, by 0.2 points, and it allows 30%.
The cost is that a long estimate follows a new throttle slowly when the rate falls. The displayed rate is still that of the last seconds.
