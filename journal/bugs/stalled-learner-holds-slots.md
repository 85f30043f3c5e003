# A learner that was full or cut off kept its group and its slots for ever

- **Found by:** A model tester's lead, from reading. A model developer confirmed it in the simulator.
- **How it showed:** The link between a primary and its learner was cut, and both stayed up. The group kept two copies, although another node could have taken the third.
  A drain stopped at a learner whose disk another program had filled. Such a move also held its primary's slot, and so stopped an unrelated drain.
- **Cause:** A learner was dropped only if it was down, had a hung disk or had a kept copy.
- **Fix:** A move is stalled after 10 s with a broken link to the primary, or without space for missing bodies. The planner then passes over that receiver for that
  primary's groups, for 5 minutes. Without a substitute the learner stays, so it continues as soon as the cause ends, but it no longer counts against other moves.
- **Rejected by reasoning:** A timeout on progress. Snapshots report none, and a throttled recovery is slow on purpose.
- **Cost:** A receiver can stay below its share for 5 minutes after the cause has ended. Resumed moves can exceed `max_moves_per_node` until they finish.
- **Tests:** `StalledMove.*`. Three of the four failed before. A repair's receiver that fills up becomes a member first, and was already replaced after `mark_out_delay_ms`.
